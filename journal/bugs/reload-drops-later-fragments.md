# A reload dropped the later fragments of connections that it kept

- **Found by** a model, area: upgrade and features. Script: `open-upgrade/reload_drops_later_fragments`.
- **Symptom.** After a reload removed an exemption, or made a remote address an inside one, the connection passed whole datagrams but no fragmented ones.
- **Cause.** A later fragment has no ports, and was judged by its addresses under the new policy.
- **Fix.** Such a fragment follows its first one if the cache has passed that. **This is partial:** one that overtakes its first fragment, or reaches another node before that one's report, is still dropped. Caching all of them would let forged addresses occupy the cache, and count them as `fragment_timeout` 5 s later.
- **Later fix.** While any exempt connection exists, a later fragment with an inside local address waits in the cache. That gives a forger nothing that a fragment to a pool address does not. It still does not cover a translated connection whose remote address has become an inside one.
- **Test.** `Reload.FragmentsFollowAConnectionWhoseAddressesAreNoLongerAdmitted`, and `Reload.AReorderedFragmentFollowsAFormerlyExemptConnection`, the former expected failure. `Reload.ExpectedFailureAReorderedFragmentIsDropped*` shows the rest in both directions.
- **Cost.** One look-up in the cache for a later fragment with refused addresses.
