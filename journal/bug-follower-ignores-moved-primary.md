# A follower never connected to a primary that had changed its address

- **Found by:** an independent tester (a model).
- **Symptom:** the first primary led again at another address, and commits waited for followers that kept trying the old one.
- **Cause:** a follower keeps its `--follow` address for the node that it once found there, because that may be a proxy. Only an acceptance by another node ended that.
- **Fix:** it also ends when another node answers there, or when the address fails while the primary is in a new term or at a new address.
- **Rejected:** the advertised address as a fallback after any failure. Each outage of a proxy would bypass it.
- **Tests:** `follower_finds_a_primary_that_has_exchanged_addresses_with_another_voter`, `followers_find_their_first_primary_when_it_leads_again_at_a_new_address`.
- **Cost:** a proxy that is down during an election is bypassed, as after any other failover.
