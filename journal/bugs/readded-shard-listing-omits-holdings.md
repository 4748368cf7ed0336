# A listing across a shard's removal and new addition omitted one group's holdings

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** `lookup --fleet --subscriber` was uncertain, and listed only one of the two groups' holdings, although the host had both trails.
- **Cause.** Only a certain answer was merged with those of the other groups.
- **Fix.** An uncertain answer gets the holdings and warnings of every other group whose trail overlaps the time.
- **Test.** `LookupCommand.AnUncertainListingHasTheHoldingsOfEachGroupOfAShard` fails without the fix. The tester's script passes.
- **Cost.** None: those trails were read already.
