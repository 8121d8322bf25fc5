SELECT 'its lease is still running; stop the agent, and wait a few seconds' WHERE cenotaph.leased()
UNION ALL
SELECT count(*) || ' refusals have not reached the audit log' FROM cenotaph.refusal HAVING count(*) > 0
