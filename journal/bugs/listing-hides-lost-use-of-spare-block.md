# A listing hid a spare block's lost use behind a later allocation

- **Found by** a model, area: recovery, as a lead: `lookup ADDRESS --at --until` listed 17 flows of lost tails only with a later time of allocation.
- **Symptom.** A lost tail gave a spare block its first mapping, and the same subscriber used the block again after the recovery. A listing then had only the later holding.
  If its period began in the 1.75 s after the recovery, in which the lost flow's packets may still leave, it was certain too. The subscriber was right, and the start of the holding was not.
- **Cause.** A reserved block was no candidate if any holding of the answer had its subscriber. That suffices only for the question of who held the port.
- **Fix.** In a listing, that holding must include the first instant at which the lost mapping can have been in use.
- **Test.** `AuditReservationTest.ALaterAllocationDoesNotHideTheLostOneFromAListing`.
- **Cost.** A few more listings within 1.75 s of a recovery are uncertain.
