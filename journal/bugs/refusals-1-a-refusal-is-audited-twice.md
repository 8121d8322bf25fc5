# A service's refusal was audited twice

A library hands a saved refusal in again when a hub's answer is late or lost, and the hub could not tell the repeat. On a very busy machine, three refusals were each recorded twice while the cluster started. A certificate's count was then too high.

**Fix.** Each refusal is handed in with an id, whether it waited in `cenotaph_unanswered` or in memory. The repeat may go to another hub, so the audit log does the check, with one key for each store and id. Below level 6 the id is dropped, since an older member would store the repeat.
A hub of 0.5.0 answers 400 to the id, which two libraries take for a batch that can never pass. So all three then send it again without ids.

**Test.** `test_a_refusal_is_audited_once_though_an_answer_is_lost`. `test_no_service_needs_a_hub_or_the_authority` counts each store's refusals again.
