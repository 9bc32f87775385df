# The Python SDK could suppress Ctrl-C

Found by an independent, model-run check of changed tests. Once the test of Ctrl-C excused only interrupts that Python reports as discarded, it failed 1 of 18 runs.
`send_transfer` went on and returned its outcome, although a `KeyboardInterrupt` had been raised in it.

**Cause.** `Thread.start` waits for an event. An interrupt just before that wait takes its lock again becomes `RuntimeError: release unlocked lock`.
The SDK read every `RuntimeError` as the refusal to start a thread during the interpreter's shutdown, and ran the thread's function itself.
This may also be why that test once hung, which had been attributed to a finalizer.

**Fix.** Both places that start threads share one function, which raises the interrupt behind such an error. It costs nothing.
Of 9,000 interrupts at random times, 18 then hit that wait's handling of its lock, and none was lost.

Test: `test_ctrl_c_during_the_start_of_a_thread_ends_the_call`.
