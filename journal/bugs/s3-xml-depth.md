# Deeply nested XML from an S3 endpoint overflowed the stack

**Found by** a review of the journal and the code of 0.3.0.

**Symptom.** A response of a million repetitions of `<a><!--</a>-->` ended the parsing process with `SIGSEGV`. Shown in a unit test.

**Cause.** The parser recurses per element. The check before it lowered its depth at each `</` and `/>`, also in comments, CDATA, text
and attribute values.

**Fix.** The check never lowers its count. It allows 3,100 tags that may have children, which are all but those without an attribute
that the next tag closes. A page of 1,000 objects has about 2,000. A limit of 5,000 overflowed the stack under AddressSanitizer.
A [parser without recursion](../plumbing-libraries.md) later replaced the check.

**Tests.** `S3Responses.DeepNestingIsRefusedWhereverItsEndTagsAreFalse`, and `AcceptsAFullPageAndDeepNesting`.
