# The time of CI

`.ci/run` took 24 minutes on 32 cores. It compiled about 450 files three times, ran clang-tidy on each, and ran its five steps one
after another. Thirteen serial tests, which mostly wait, took 222 s of the release tests' 300 s.

## Compilation

A clean release build with all tests, GCC 12, `-j32` on an otherwise idle 32-core AMD EPYC VM, alternately:

| Build | Wall time (s) | CPU time (s) |
| --- | --- | --- |
| Each file alone (c1eb598) | 178 (the VM waited for its host), 89, 78 | 2,867, 2,505, 2,206 |
| Unity groups of 8, and of 4 for tests (5aea7cf) | 60, 57, 53 | 1,331, 1,152, 1,189 |

A trial on five directories had suggested a factor of four; the whole tree gains two. The slowest groups, 25 to 34 s each, are those
of `src/fleet` and `src/audit`, so larger groups would lengthen the critical path.

Three things depended on one object for each file:

| What | Now |
| --- | --- |
| A mutant's patched copy replaces an archive member | The patched files of a directory form their own groups |
| `tests/disk_format` links the loader without the NAT's rules | It compiles its own selection of `src/nat`. A planted call from `load_state` to a rule still fails to link |
| The simulator wraps `report_failed_assertion` at link time | `errors.cpp` stays out of the groups, or calls from `src/base` would silently bypass the wrapper |

Two options were rejected:

- **A precompiled header** of the standard library, fmt and GoogleMock. With GCC it took 8 to 11 s and 102 to 134 MB to make, and six
  translation units went from 1.4, 3.4, 3.6, 18.9, 21.2 and 24.0 s to 1.0, 2.8, 2.5, 16.3, 15.9 and 23.9 s (one run, busy machine).
  That is 14%, or 5 s of a build on 32 cores, and every compilation first waits for the header.
- **Fewer includes of `config.h` and nlohmann/json.** They reach 61 and 32 of 155 translation units. `config.h` includes only
  standard headers and two headers of settings, and the JSON header comes only through the layers that read or write JSON.

## clang-tidy

On a unity file, `misc-unused-using-decls` and Clang's warning on unused constants see nothing, since they look only at the main file.
Concatenating the sources would restore that, but one file's use of a name would still hide another's unused `using`, and its
`#include` another's missing one. So all checks run on the unity files, and a second pass parses each file alone with only the checks
that depend on the translation unit. `tests/scripts/test_tidy.py` plants faults for both passes.

## Tests

The first design pinned every test with CTest's `PROCESSOR_AFFINITY`. Debian's CTest 3.25 accepts that property and pins nothing,
which only a test of the CPU sets showed. Pinning would also have left the tests of concurrency fewer CPUs than they had. So only the
serial tests are pinned, with taskset. The real clients run beside all tests on six CPUs of their own, and no compiler runs meanwhile.

One run, on 32 cores that other jobs kept at a load average of 60 to 85:

| Step | Wall time (s) |
| --- | --- |
| Three builds and the lint, limited to 7 jobs each | 596 |
| Release tests, parallel and serial | 125 and 84 |
| ThreadSanitizer | 176 |
| AddressSanitizer | 166 |
| Real clients, beside those | 134 |

In that run `System.operations_under_load` failed: `ftnat reload` printed nothing, at about the time when the bench's 5 s ended.
Eighteen more reloads on 2 or 4 CPUs under that load took 1.2 to 2.5 s, 0.2.0's included, and none failed. A pinned test cannot
move away from a foreign process, so a busy machine is better served by plain `ctest`.

## From 834 s

| Change | Effect |
| --- | --- |
| The conformance tests and two fuzzers built a node's 25 MB fragment cache for each takeover and each input. Only the fragment tests still do | 60% of their profile under ASan |
| The lint, about 3,800 s of CPU time, runs at idle priority beside the builds and the sanitizers' tests | The builds no longer share their CPUs with it |
| The longest layers start first, `nat` and `recovery` count as one job each, and `Upgrade` is two tests | No step waits for a test that started last |

## From 2,195 s

[The tests no longer need CPUs of their own](checks-that-can-fail.md), so the serial phase and its pinning went, and the real clients run 11 tests at once, not 3.
One run of a3e081f2 on a 32-core VM that did nothing else, with three builds at once, then the test steps in turn, and the lint at idle priority:

| Step | Wall time (s) | Busy CPUs |
| --- | --- | --- |
| Packages | 45 | |
| Release, TSan and ASan builds | 239, 166, 303 | 31 |
| Release tests | 247 | 30, with the lint |
| Real clients | 222, of which about 100 were one test's timeout | 1 to 6 after the lint's end |
| TSan, ASan | 404, 465 | 10 to 15, and up to 10 stolen |

It took 1,687 s. The probe before the last two steps found 19% and 11% steal time, and halved their jobs. The job count now falls only by the stolen CPUs.
The release and client tests mostly wait, so the sanitizers' builds moved beside them, at idle priority.

The run used about 27,000 s of CPU time, so no order of the steps gets below about 850 s on 32 cores. Running both sanitizers' tests at once would come nearer to that,
but would take CPU time from the tests that are the most likely to time out.
