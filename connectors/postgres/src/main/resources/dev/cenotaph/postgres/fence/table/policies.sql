-- Policies are checked in the order of their names. Either of the two equal ones stands if the other is dropped
-- or altered, and the server runs only one of them for a read.
CREATE POLICY cenotaph_fence ON ${member} AS RESTRICTIVE
${fence};
CREATE POLICY cenotaph_twin ON ${member} AS RESTRICTIVE
${fence};
CREATE POLICY cenotaph_conflict ON ${member} AS RESTRICTIVE FOR UPDATE
USING (CASE WHEN ${member}.xmax <> 0 AND (SELECT cenotaph_private.upserting())
  THEN cenotaph_private.admit_conflict(${member}.xmax, ${owners}) ELSE true END) WITH CHECK (true)
