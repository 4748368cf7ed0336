# Whose a directory is, and whether it is a copy

## Problem

Eight known issues had one of two causes. A node guessed whose a directory was from its contents: wall times, a pool's addresses, hashes of names. And it could not tell
its own `state/` from a backup of it, so two backups confirmed each other, and a backup counted as a recovery's second disk (1,036 of 2,000 ports bound twice).

## Recognizing a copy

| Option | Assessment |
| --- | --- |
| The inode and birth time of `clean-stop`, in a file beside it | The prototype. It covers only clean stops, so its recovery had to assume unknown ports whenever a node was absent |
| An extended attribute on each file | `cp -a` copies it and `cp` drops it, which both would do. Older tmpfs and some network file systems have none |
| One owner file, written once | Our first design. `rsync --delete` skips an unchanged file, so a restored directory would keep the original owner beside old data |
| A list of every file's identity | Three more syncs for each new log file, for which packets wait |
| An owner file with its own identity, replaced at each start and snapshot | Chosen. Any restore brings back an earlier version, which names an inode and birth time that the present file lacks |

The identity includes the directory's, because `cp -al` keeps the files' inodes. It omits the device number, which can change at a reboot.
The owner is written after a snapshot's rename, so a crash between the two leaves a copy a copy. The cost is three syncs at a start and three for each snapshot, none on the log's thread.
At first a snapshot counted as synced only after that. With syncs of 2 s, the first connection after a recovery then no longer opened within 30 s, so an original now writes it last.
Writing it between the snapshot and the removal of the older files released the store's lock, and the removal then took a new log file; the simulator showed that at once.

The prototype also admitted an original's clean stop with one peer. That was left out: a rolled-back volume keeps every identity, and would vote. The simulator's earlier
"backups" are such volumes, and all of their tests stay. `copy_files` adds real copies.

A heartbeat flag for damage became `StateSummary::flags`, so that `is_intact()` is the only predicate. The old flag ended when the log's position changed, which a recovery's uncommitted
first batch does too. The new ones end with a commit or a fetch.

## A foreign directory

| Option | Assessment |
| --- | --- |
| Set it aside when its key differs from the file's | A new key during a clean stop would empty all three nodes |
| Set it aside when both peers have originals of another group | Equal to a later bootstrap beside two rolled-back volumes, where the third node has the only current state. 0.4.0 waits there |
| The same, if it is also a copy or has another key | Chosen. The manual already asks for one key for each group |

An original of another group with the same key is still ordered by its last change, as before: no rule can tell it from the second row's case.
The files move when the node begins its first snapshot of another group. That needs no restart, and covers every way to join: a running group, a clean restart and `recover --from`.

## Names and order

Three 16-bit hashes of names could not tell exchanged names from a new order. The owner file has each node's name and address, and a start takes the permutation that keeps most of them.
Random node IDs would be exact, but a node learns its peers' IDs only from their heartbeats, after it has had to announce its saved incarnations by index.

## Reads that hang

[The earlier objection](bugs/hanging-disk-blocks-a-start.md) to a timeout was that the peers might resume from a stale disk, and the node then overwrite the newest state. The stale disk there was a copy, which no longer
counts. And such a directory is treated as one that cannot be listed: the node writes nothing to it until a restart. The lock of the data directory is taken on a thread too, since opening it
is the first read of a start.

## Checks

Reading the status of a process that had started from a copy rounds earlier made the simulator's new property fail in 4 of 800 seeds. The property was wrong; it now counts only the nodes that have just loaded.
`OneSidedOutageTest` failed once the extra disk writes had shifted the simulator's random numbers. Its UDP flows always expired within the lease, so it had passed only if a TCP connection happened to be open.
It now has a lease that they outlast.

## The audit directory

`lookup` has no peer to ask, and the configuration has no group ID. It guessed from whether the trail had an address of the file's pool, which was wrong in both directions: another group's trail passed
if it had one, and the own trail failed after a reload had replaced the pool.

| What the file and the trail must share | Assessment |
| --- | --- |
| A new key for the group's name | Empty by default, so it fixes nothing |
| The key | Not enough if two groups share one, and a user may be allowed to read the trail but not the key |
| Most of the three addresses | A reload changes the peers' addresses, so the file on disk would have to follow |
| The key if it is readable, and the node's own address | Chosen. Neither changes while the node runs |

A node writes the owner only once it has fetched a state or recorded a batch of this run. Otherwise a start from a foreign disk would adopt that disk's trail.

A restored backup overwrote `group.json`, and the current group's files were then archived as the earlier group's. No file of the directory can survive that, so each file's name now has its group.
Renaming the files of earlier releases was rejected, since every backup without `--delete` would double. Three tests of unlabeled files now remove the IDs from the names first.

## A fleet's machine

A lost machine that returned after its name had gone to new hardware overwrote that machine's reports. Its directory now has its host, and the agent exits if etcd has another one that is not an address of its own.

| Option | Assessment |
| --- | --- |
| Compare the host in the stored placement with etcd's | The prototype. It also refuses a drained machine that merely got a new address while its agent was down |
| A random ID for each directory, registered in etcd | The old machine would start empty with a new ID, and take the name back |
| Always require the host to be a local address | A machine behind a NAT knows itself by another address |

The agent exits instead of starting empty, since no directory makes it the right machine. A fleet is still recognized by its ledger's random IDs, for [the earlier reasons](fleet-identity-and-disks.md).

Two earlier reproduction scripts restore a copy and expect its node to be admitted: the ones for a node that its witness confirms, and for two histories at one position. Their copies now get a true
`file_identity`, as a rolled-back volume has, and both pass. The script for a foreign disk copied all three directories; with the two own ones renamed instead, both of its variants pass, and 0.4.0 fails `--later`.
