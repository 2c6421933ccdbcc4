# A primary that had raised k alone ignored the later term of its clone

- **Found by:** [the exhaustive model](failover-model.md), in six steps. A directed test then showed it in the code.
- **Symptom:** with k = 0, the primary logs the rise of k, and no follower gets that frame. A clone from before it wins the next term, and acknowledges a commit before any follower has its epoch frame. The original wins the term after that, and the commit is lost.
- **Cause:** followers store the term of an asynchronous primary, so that later elections need it. Only a candidate with an asynchronous membership read that term, and the original's was synchronous.
- **Fix:** every election needs the last primary if a supporter has stored a term above that of the candidate's log.
- **Rejected:** that rule alone. Followers also stored the term of a primary that was elected during the rise, so its loss before the epoch frame would have needed an operator, with k = 1. Such a primary commits nothing
  without its epoch frame on a quorum. The list of members now says whether the primary commits alone, and only then is its term stored. The flag became an enum with the same bytes for its two old values.
- **Tests:** `original_that_has_raised_k_alone_waits_for_the_later_term_of_its_clone`, `primary_that_is_elected_and_lost_while_k_rises_is_replaced_without_an_operator`, and the model's `growth`.
