# Sourced with the name of a dump. The padding is thousands of rows that only steer the planner.
"$programs/pg_dump" --no-owner --no-privileges --exclude-table-data cenotaph_link.login |
  grep -Pv '^\\(un)?restrict |(^|\t)padding [1-9]' |
  gzip -9n >"$fixtures/$1.sql.gz"
