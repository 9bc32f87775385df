# A follower left a halted node silently

Suspected by a model-run reading of the code, and reproduced in both SDKs with a test node and a scripted answer.

**Symptom.** It delivered a withdrawn payment from the next node. If all nodes had halted, it waited without an error.

**Cause.** `halted` is marked retryable.

**Fix.** Both followers raise it at once, and do not switch nodes.

**Test.** `halt_is_an_error_even_if_another_node_delivers_the_payment`, in both SDKs.

**Cost.** One halted node stops its followers until it is repaired or removed from their list. A follower hears only its current node.
