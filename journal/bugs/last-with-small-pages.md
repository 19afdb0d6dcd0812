# `last` on a chronicle took a round trip for each candidate

**Found by** simulation seed 16 on 4dc49c93, as a read that never finishes.

**Symptom.** A replay of 140 stories with `last=200` and `page_bytes=1` took 211 s. It then returned a verdict; nothing had stalled.

**Cause.** Each story sends its own last 200 events, of which the client keeps 200 in all. The history had 19,000 appends, and the interleaving fetched the candidates one at a time.

**Fix.** `last` on several stories fetches pages of at least 4 KiB. The caller's batches keep their limit.

**Not done.** A plain replay with `page_bytes=1` still takes a round trip per event, as its caller asks. The simulation avoids those only above 40,000 appends, so another seed can exceed its recovery timeout that way.

**Test.** `ChronicleTest.LastWithASmallPageNeedsNoRoundTripPerCandidate`.
