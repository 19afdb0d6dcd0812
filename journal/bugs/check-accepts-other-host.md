# `server --check` accepted a certificate for another host

**Found by** a developer who read the code, and then reproduced on 0.3.0.

**Symptom.** The check passed although the certificate did not name the advertised host, which peers require.

**Cause.** It only loaded the certificate.

**Fix.** It compares the certificate with the advertised host.

**Cost.** None.

**Test.** `test_check_requires_a_certificate_for_the_advertised_host`.
