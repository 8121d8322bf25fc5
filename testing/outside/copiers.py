"""Triggers that copy a letter's sender, drawn at random. The rules list none of their columns."""

_READS = [
    "NEW.sender",
    "trim(NEW.sender)",
    "to_jsonb(NEW) ->> 'sender'",
    "name",
    "public.sender_of(NEW)",
]

# Each is the trigger's event, and its body for a column and a value.
_WRITES = [
    ("BEFORE INSERT", "NEW.{0} := {1}"),
    ("BEFORE INSERT", "SELECT {1} INTO NEW.{0}"),
    ("BEFORE INSERT OR UPDATE", "NEW.{0} := {1}"),
    ("BEFORE INSERT OR UPDATE", "NEW.{0} = coalesce({1}, OLD.{0})"),
    ("BEFORE INSERT OR UPDATE", "IF {1} IS NOT NULL THEN NEW.{0} := {1}; END IF"),
    ("AFTER INSERT", "UPDATE public.letters SET {0} = {1} WHERE id = NEW.id"),
]


def draw(random):
    sql = (
        "CREATE FUNCTION sender_of(anyelement) RETURNS text LANGUAGE sql"
        " AS $$ SELECT to_jsonb($1) ->> 'sender' $$;"
    )
    for n in range(6):
        column, (event, body) = f"copy_{n}", random.choice(_WRITES)
        # A copy may be made from the one before.
        value = random.choice(_READS + [f"NEW.copy_{n - 1}"] * (n > 0))
        sql += f"""
            ALTER TABLE letters ADD {column} text;
            CREATE FUNCTION {column}() RETURNS trigger LANGUAGE plpgsql AS $$
            {"DECLARE name text := NEW.sender;" if value == "name" else ""}
            BEGIN {body.format(column, value)}; RETURN NEW; END $$;
            CREATE TRIGGER {column} {event} ON {random.choice(["letters", "letters_1"])}
            FOR EACH ROW EXECUTE FUNCTION {column}();"""
    return sql
