# `/v1/ready` answered 200 before a restored disk was trusted

A lead of an independent, model-run test of the operator's procedures, on the 15 s profiles.

**Cause.** A restored node signs once it has resumed, but its reports count only two heights later (rule R3). A rolling restore that waited for `/v1/ready` could thus leave too few trusted disks.

**Fix.** A node with weight answers 503 until its disk is trusted, which costs up to two heights after a restore.

**Test.** `a_signer_is_not_ready_until_its_disk_is_trusted`.
