-- The tables that an attach has begun to change, until it puts their rules in force.
CREATE TABLE IF NOT EXISTS cenotaph.preparing (
  relation regclass PRIMARY KEY,
  -- The links that their new columns are being filled for.
  outline text NOT NULL,
  added name[] NOT NULL
);
