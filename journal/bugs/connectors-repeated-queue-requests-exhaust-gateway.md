# Repeated `queue` requests exhausted the gateway

**Found by** an independent, model-run test of the connectors.

**Symptom.** In a stall, 30 polling clients filled a limit of 500 pending payments.

**Cause.** Each request computed another deadline, which was part of the job's key.

**Fix.** The key has the duration instead.

**Test.** `repetitions_of_a_pending_instruction_share_one_job`.

- **Cost.** None known.
