-- Which ids a subject column may hold. See ReservedIds.java.

CREATE OR REPLACE FUNCTION cenotaph.is_unfit(id text) RETURNS boolean STABLE
RETURN ${unfit};

-- For a CHECK constraint. The server parses those anew for each statement, so it is one call, of a function that
-- keeps its plan.
CREATE OR REPLACE FUNCTION cenotaph.can_be_named(id text) RETURNS boolean IMMUTABLE STRICT LANGUAGE plpgsql AS $$
BEGIN
  RETURN NOT cenotaph.is_unfit(id);
END $$;
