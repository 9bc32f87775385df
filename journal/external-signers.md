# External signers

A broker's signing key had to lie in a plain file, which a bank's security policy does not allow.

## Options

| Question | Option | Result |
|---|---|---|
| The interface | A blocking `sign` on `SecretKey` | Rejected: a slow token would stop the runtime, and most commands have one thread |
| | `spawn_blocking` for each signature | Rejected: a runtime waits for such tasks at shutdown, so a hung token would keep the process alive |
| | One thread per key, which owns the session | Chosen. `AccountKey` waits with a timeout, and verifies the signature. A key in memory signs inline |
| Naming the key | A key file that refers to the token | Rejected: a second format for what RFC 7512 defines |
| | The URI in `--key` | Chosen. It is parsed after clap, whose errors quote the value and so would print a `pin-value` |
| A wrong PIN across restarts | Storing a hash of the failed PIN | Rejected: a mistyped PIN is close to the right one, and its hash is quickly reversed |
| | Refusing to log in at `CKF_USER_PIN_FINAL_TRY` | Chosen. A token without that flag is not protected |

A failed signature ends a call only if the call has submitted no attempt and the node shows none as pending. Otherwise the call
keeps waiting, and signs again in the next round. A keyed `transfer` exits with 4 instead of 1, because an earlier run may have paid.

## Wrong guesses

- The first rule ended a call unless `may_be_delivered` was set. A node that accepts a transaction and answers `unknown` leaves that
  unset, so the error said "sent nothing" after a submission. A test found it. Any submitted attempt now counts.
- Listing the slots again was expected to find a token that had returned. SoftHSM found it only after `C_Finalize` and `C_Initialize`, so a
  gateway needed a restart. A module without open sessions is now initialized again. With two keys in one module, that waits until both have failed.
- An invalid URI first took the path of an unreadable key file, which says that a keyed payment may have settled.

## Measurements

Real processes: a release build, a devnet of 4 nodes, and `nilvara pay --ignore-other-transfers` with 100,000 new keyed rows, from
its start until all are final. The runs alternated, on 32 shared cores at a load average of 40 to 48.

| Key | Payments/s | CPU time of `pay` |
|---|---|---|
| File | 12,017; 19,765; 23,914 | 2.84; 2.37; 1.97 s |
| SoftHSM | 20,458; 21,790; 22,731 | 2.37; 2.41; 2.43 s |

The noise exceeds the difference, because a run needs only about 400 signatures. The first run was also the devnet's first load.
By formula, 10,000 payments/s in full batches need 40 signatures/s. No hardware token was measured.
