# The warning about the commit share said to start signers that were running

Found by an independent, model-run test of real nodes.

**Symptom.** With 1.98 s per link, each of five nodes logged "start the missing signers" 7 to 9 times, although all ran.

**Cause.** Late and suspended signers do not participate either, but the text named only stopped ones.

**Fix.** The text names all three causes, and says to check those nodes and the delay. Its condition is unchanged, so a changing delay still repeats it. No test reads the text.

**Cost.** None.
