# How the other layers learn of a recovery

A recovery skips 1,000 epochs. The log writer and the audit trail each tested for that gap, so a change in how epochs
are numbered would have silently disabled the recovery quarantine and the lookup's warning.

**In the protocol.** The obvious source is the kind of election: forced or ordinary. It is wrong. The winner of a forced
election can be replaced before its first batch commits, and its successor then wins an ordinary election with the same
incomplete log. A "recovery pending" bit would have to travel in heartbeats and in the clean-stop file. The adopted epoch
already does both, so the protocol keeps the gap, and passes the result to `start_primary`.

**In the log.** The epoch's first batch has a flag. The header had no free byte. A bit field in `kind` failed: GCC 12 rejects
aggregate initialization of a structure whose enum bit field has a default value. The header grew from 48 to 56 bytes.

**In the audit trail.** A new format version would make an earlier release rename every new file as damaged, and a trail
cannot be recomputed. The block header's unused word became a revision instead, which earlier releases ignore. Only the
decoders of revision 0 and of log format 1 still test for the gap.
