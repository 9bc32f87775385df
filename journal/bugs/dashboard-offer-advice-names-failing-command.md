# The dashboard told an offer's maker to run `cancel`

**Found by** an independent, model-run test of the manual's advice.

**Cause.** The sender of an acceptance is the taker, so the maker's `cancel` always exits with 3.

**Fix.** The page names `exchange withdraw`, and says that it withdraws an open offer.

**Test.** `advice_for_an_offer_names_the_command_of_its_maker`.

**Cost.** None.
