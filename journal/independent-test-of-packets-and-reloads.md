# An independent test of resets, rules, floods, reloads and outages

A model that had not written the code read it, and ran three `ftnat run` processes on the ring port against a checker of its own. The checker compares each emitted packet with what the manual says, and requires no state divergence.

## What ran

The faults were a crash of the primary, a cut of the primary with requests that it must undo, both with cold standbys too, a clean restart, a kill of all nodes with `ftnat recover`, and a stop of 0.4.0 followed by a start of this version.
Each scenario ran with three to seven of them, 41 combinations in all. 36 of these ran again after connections got logged slots, and again with the final layout of the policy and the subscribers' rows.

| Scenario | Checked | Result |
| --- | --- | --- |
| Resets | 15 kinds: wrong TCP or IP checksums, 900 kB ahead, challenged, revived, exact, padded, after a download of 37 MB, and undone by a takeover. Each with room, at 98% of the subscriber's quota, and with a table that is 86% full | Passed |
| Hairpins | Six random rule sets a run, each with 72 hairpins to static mappings, against a model of the rules. Earlier hairpins survive each reload | Passed |
| Floods | 17,000 unanswered TCP and UDP packets on a table of 8,000, to static mappings and with each filtering mode. They take at most half, 3,500 outbound flows open, and a later flood gets its share again | Passed |
| Removed port forwards | 16 forwards under inbound, outbound and hairpin traffic are removed, exchanged and moved, with the fault inside the reload. Afterwards no packet uses an old one | Passed |
| Concurrent reloads | Five clients add rules through all nodes with `expected_settings_digest`. Every confirmed rule is in force, and no refused one | Find 1 |
| Outages | A stop, a pause, a partition and a kill of all nodes for longer than the UDP timeout, under inbound traffic. The flows survive, and expire afterwards | Passed |

Undisturbed, inbound packets kept no mapping alive with the default or endpoint-independent filtering, and on a shared segment an outage of the inside links for two timeouts changed no translation.
The packet rates were low, since the checker is a Python program: this tests verdicts, not overload.

## Finds

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | Three reloads of one run failed with "nothing was applied", and their rules were in force. The earlier runs with crashes had not shown it | The primary applied the reload and crashed. Another client's reload came before the repetition, which then had a stale digest | After an attempt that a failure or an election interrupted, every error says that the reload may have taken effect. Finding out would need each request's ID in the policy |
| 2 | A flood from 1,500 fixed sources took 990 of 2,000 entries and kept them. After five timeouts, 390 of 1,400 outbound flows were still refused | Only an insertion had to pass the inbound limit. A SYN refreshes a static mapping's unverified row, and any packet revives an expired row that is not yet removed | Both pass the limit as if the row were new. All 1,400 flows then pass |
| 3 | A reload that moved a port forward to another host was refused after it had ended the forward's connections | The new inside endpoint got a dynamic port during the 3 s in which the old rows run out. A subscriber could take an added mapping's block in the same way | The added mappings' endpoints and blocks are closed meanwhile. The packet that would take such a block is dropped: choosing another block would differ from replay |
| 4 | `check-config` did not warn about an `allow` for port 25 after a `deny` for ports 1-1023 from all of `inside_prefixes` | The later rule had no `sources`, so it seemed to match more | The subscriber's end is compared only within the inside prefixes |

Finds 2 to 4, and the race of find 1, came from reading the code. The first matrix passed in full.

Wrong guesses: that an undo would leave the count of unverified rows wrong, and that a loaded or undone row with an unconfirmed RST would miss the sweeper's schedule.
