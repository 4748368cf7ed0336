# A dynamic mapping could take the block of a lost forward

- **Found by** a model, while it fixed `open-core/lone_survivor_gives_live_forward_to_another_subscriber`.
- **Symptom.** After a recovery from one node that had been cut off, a subscriber got the ports of a forward that the other two had added.
- **Cause.** A forward takes the highest free ports, and such a recovery sent every subscriber to a random block of the upper half.
- **Fix.** The top eighth comes last, and from its lowest block.
- **Test.** `UnknownPorts.MappingsAvoidTheBlocksOfLostForwards`.
- **Cost.** None.
- **What remains.** A forward whose port an operator named, or one on an address that is over 30% full, is among the ports that such a node cannot know.
