UPDATE cenotaph.state SET owner = owner + 1;
-- The event triggers that this release has no use for go with their function.
DROP FUNCTION IF EXISTS cenotaph_private.keep_labels CASCADE;
