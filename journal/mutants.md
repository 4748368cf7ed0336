# Mutants as patches

The product's conditions held 32 calls of a test switch, and three more mutants wrapped mangled names at link time.
The first hid the rules among their own exceptions; the second broke whenever a signature changed.

| Option | Cost | Outcome |
| --- | --- | --- |
| A unified diff and a build for each mutant | 33 compiles and links for each test program. Context lines go stale with any nearby edit | Not built |
| A policy template or virtual hooks | The switches stay in `src/` under another name | Not built |
| All mutants applied to one copy of each file, behind a run-time switch | One more compile of each edited file | Chosen |

A patch names an expression or a statement, and the script writes the guard. A free-form replacement would have been
simpler, but a mistake in it could change the code while no mutant is enabled, and the simulator would then check
something other than the product.

The copies are linked as objects. In a static library they would be taken only for symbols that are undefined when the
linker reaches it, and the originals would silently supply the rest.

An assertion of a rule aborts the process before the checker can see the rule's absence. Three mutants therefore also
disable the assertion of their rule: `vote_during_grant`, `store_after_vote` and `emit_before_epoch_commit`.
