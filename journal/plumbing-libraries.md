# Libraries for the last hand-written plumbing

**Problem.** A review of 0.4.0 found three pieces of plumbing that a library should do.

| Piece | Choice | Reason |
|---|---|---|
| S3's XML: Boost.PropertyTree behind a guard against deep nesting | pugixml | It parses without recursion, so the guard is deleted. The test with a million levels passes unchanged |
| Base64 from Beast's private `detail` namespace | OpenSSL | A public interface. It skips whitespace at both ends and decodes `=` anywhere, so the caller checks the length and the padding |
| UTF-16 files in `TextTranscoder`, on utfcpp | Kept. iconv was rejected | glibc loads `UTF-16.so` from its `gconv` directory at run time, which the packages would then depend on. iconv also stops at an unpaired surrogate, whereas only that line may be refused, so most of the 60 lines would stay |
