-- The tables that format 5 has gained since 0.6.0, which passes them over. An agent adds them, and locks nothing of an app's.

-- The columns that a trigger may have copied an erased value into. See Copies.java.
CREATE TABLE IF NOT EXISTS cenotaph.suspect (attached integer, column_name name, origin text NOT NULL, PRIMARY KEY (attached, column_name));
