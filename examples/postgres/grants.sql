-- All that an administrator does. The role "ledger" owns the tables, and "cenotaph" runs the agents.
CREATE ROLE ledger LOGIN;
GRANT CREATE ON SCHEMA public TO ledger;
CREATE EXTENSION dblink;
CREATE ROLE cenotaph LOGIN BYPASSRLS CREATEROLE IN ROLE ledger;
GRANT CREATE ON DATABASE bank TO cenotaph;
GRANT SET ON PARAMETER session_replication_role TO cenotaph;
