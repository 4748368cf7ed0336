# Fragments pass for 5 s after `connections --end`

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** A first fragment passed in each direction, and the connection was ended. 3 s later, the other 40 fragments passed.

**Cause.** Nothing invalidated a cached route.

**Fix.** A route keeps its first fragment's ports, also in a report. Once it is 10 ms old, each use looks up its connection. A terminated one refuses the fragment, and so does
a missing one after 600 ms, when the rows cannot lack it for being stale. Clearing the cache instead would lose other connections' datagrams.

**Test.** `FragmentExchangeTest.ATerminationEndsTheCachedRoutesOfItsConnection` fails without the fix. The tester's script and its control pass.

**Cost.** A look-up for each fragment that is 10 ms behind its first one.
