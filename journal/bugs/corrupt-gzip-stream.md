# A small, corrupt gzip body stored altered events

**Found by** an independent tester of the connectors, on 0.3.0.

**Symptom.** A chunked gzip body of 500 kB of text with one flipped bit got status 207. About 18,000 events were stored, one with a
changed payload. The manual allows stored events only if the corruption shows after 6 MiB of text.

**Cause.** Text was held back only while the body might be a single event, which a chunked body of JSON Lines never is. Nothing waited
for the checksum itself.

**Fix.** `BodyText` holds the text of a gzip member until its checksum is verified, or until it exceeds 6 MiB. Within the first second
it also holds earlier members, so a short body is stored whole or not at all.

**Cost.** A live stream that is one gzip member sees its events stored only at 6 MiB or at its end. It must end a member after each batch.

**Tests.** `test_corrupt_chunked_gzip_body_stores_nothing` and `test_gzip_stream_stores_only_members_with_a_correct_checksum`.
