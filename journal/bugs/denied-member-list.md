# `status` was never healthy if etcd denied the list of its members

- **Found by** a check of etcd's changelog against the code.
- **Cause.** With authentication, etcd 3.4.42, 3.5.28 and 3.6.9 allow `member/list` only to root. The check took the denial for a member that does not answer.
- **Fix.** The endpoints then stand for the members: each must serve a linearizable read, and two members are a problem. The list is requested again after an hour.
- **Test.** `DeniedMemberListTest`.
