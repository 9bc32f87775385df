# Replaying block version 3 in the history check

The checker replayed transfers only. It accepted five rejection reasons of a foreign transaction on trust, and no load sent a currency,
a policy or a cancellation, so no fault test covered them.

| Question | Options | Choice |
|---|---|---|
| Reserves | Check only that a reserve never falls; replay it | Replay. A reserve decides outcomes, and its price depends on every row, so `block` records now name the rewarded miners |
| The load | Mix the operations into the open-loop schedule; add closed-loop clients | Closed-loop. A node refuses the new key until the rotation is final, so a schedule would mostly record refusals during a fault. The existing workloads also keep their random numbers |
| Expected outcomes | In the workload; only in the checker | Only in the checker. Either side of a race may win |

A worker skips nodes that have not finalized its previous step. Such a node refuses a valid transaction with `unfunded_fee` or
`unauthorized_signer`, which `idempotent_resend` counts as a false failure. The docs tell clients to wait for finality first.

The replay shares no code with the ledger, but one model wrote both the replay and the ledger's capacity rules, and had read the rest of the
ledger. It can therefore miss a mistake that is in the rules themselves.

On real processes, the replay agreed with the nodes in one run each of `account-operations` on four nodes, a ledger whose account price doubled
eight times, one with `state_full` rejections, and one upgraded from `9b2e6f3`. No recorded history has reached the fallback lock.
