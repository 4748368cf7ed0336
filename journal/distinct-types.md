# Distinct types for epochs, batch indexes and times

## Problem

`Epoch`, `BatchIndex` and `GroupTimeMs` were aliases of `std::uint64_t`, and `MonotonicNs` and wall times were `std::int64_t`. Swapped
arguments compiled, and so did milliseconds in a variable for nanoseconds.

## Options

| Option | Result |
| --- | --- |
| `enum class` and `std::chrono` | Not built. Each `= 0` and each comparison with a literal would change, and an enumeration has no arithmetic |
| One class template, in which a constant `int` converts implicitly | Chosen: `StrongInteger`. g++ checks for a constant with `consteval`, and clang with the `enable_if` attribute |
| Separate types for a time and a duration | Not built. `MonotonicNs` appears in about 1,000 lines, and each would need a decision |

The implicit conversion does not pass through a forwarding function: write `value_or(Epoch{0})` and `std::exchange(epoch, {})`. A plain integer
can still be added to any of the types, so `now_ns + timeout_ms` compiles if `timeout_ms` is a plain integer.

## What the compiler found

No wrong result. `MonotonicNs` was the declared type of several counts, percentages, sizes and values in milliseconds or seconds, most of them
in tests. These are plain integers now.

## Wrong guess: a wrapper costs nothing

g++ 12 compiles `std::max` of two integers to a conditional move, but `std::max` of two wrappers to a branch. On the packet path that branch
would depend on the batch indexes of rows. `get_later_batch` takes the maximum of the plain values. Relational operators in place of
`operator<=>` made no difference.

Instructions without padding, and conditional moves among them, with `g++ -O2`:

| Object | Aliases | `std::max` of wrappers | Maximum of plain values |
| --- | --- | --- | --- |
| `burst_processor` | 1085, 8 | 1087, 8 | 1087, 8 |
| `transaction` | 1088, 5 | 1097, 3 | 1087, 5 |
| `translator` | 1588, 18 | 1555, 14 | 1589, 18 |
| `output_queue` | 2212, 37 | 2229, 30 | 2212, 37 |

## clang 14

- It instantiates the body of a friend template that returns `auto` before it checks the constraint, so `operator<=>` names its return type.
- It checks an `enable_if` attribute before a concept, so the implicit constructor uses `std::enable_if_t`.
