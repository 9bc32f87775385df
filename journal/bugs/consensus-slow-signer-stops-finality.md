# With a raised threshold, one signer within the delay bound stopped finality on all others

- **Found by** an independent, model-run test of consensus, on real nodes. The threshold was 83%, and a signer with 20% had 1.3 s of delay.
- **Cause.** Its commits took 2.6 s. By then the others had closed the tally (6 heights), stored the block with the weak certificate (`Δ`), or left the epoch (`Δ`). A signer whose payloads were over two heights behind did not sign at all.
- **Fix.** While any node may need more than a quorum, a commit certificate takes late commits for 128 heights, and a lagging signer signs. A block stays unstored that long, and is stored with the first certificate above it that has the weight.
  A boundary waits `3Δ` if the signers that take part have the weight.
- **Failed attempt.** Waiting `3Δ` whenever they exceeded `1/3 + f`. A joiner with an unattainable threshold then fell behind a network with epochs of 5 s.
- **Cost.** During such a stall, up to 128 blocks stay in memory, as for any other reason. A signer that withholds its commits delays each boundary by `3Δ` instead of `Δ`, in a network that needs them anyway.
- **Tests.** Both in `late_commits.rs`, which fail without the fix. The first had a stall of 58 s in 60.
