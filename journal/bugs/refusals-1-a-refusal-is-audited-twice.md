# A service's refusal is audited twice

Open. `test_a_refusal_is_audited_once_though_an_answer_is_lost` in `sdk/python/tests/test_local_fence.py` is expected to fail.

A library hands a saved refusal in again when a hub's answer is late or lost, and the hub cannot tell the repeat. On a very busy machine, three refusals were each recorded twice while the cluster started. None is lost, but a certificate's count is then too high.

Each row of `cenotaph_unanswered` has an id. The fix is to send it, and have the audit log store each id once.
