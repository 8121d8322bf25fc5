-- Each @ becomes the timing of a foreign key.
CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE wards (id int PRIMARY KEY, code varchar(9) UNIQUE);
INSERT INTO wards VALUES (1, 'a'), (2, 'b');

CREATE TABLE homes (id bigint PRIMARY KEY, street varchar(80), ward int REFERENCES wards @, n int DEFAULT 0);
CREATE TABLE users (id bigint PRIMARY KEY, name varchar(80) NOT NULL UNIQUE, email text UNIQUE,
  home bigint REFERENCES homes @, friend bigint REFERENCES users @, n int DEFAULT 0);
CREATE TABLE profiles (id bigint PRIMARY KEY, user_id bigint NOT NULL REFERENCES users @, invited_by text, n int DEFAULT 0);

CREATE TABLE cases (id bigint PRIMARY KEY, user_id bigint NOT NULL REFERENCES users @, title varchar(80), n int DEFAULT 0);
CREATE TABLE notes (id bigint PRIMARY KEY, case_id bigint NOT NULL REFERENCES cases ON DELETE CASCADE @,
  body varchar(80), n int DEFAULT 0);
CREATE TABLE note_log (id bigint, case_id bigint, body text, n int DEFAULT 0);

CREATE TABLE visits (id bigint, user_id bigint REFERENCES users @, zone int, place varchar(80), n int DEFAULT 0)
  PARTITION BY LIST (zone);
CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1);
CREATE TABLE visits_2 PARTITION OF visits FOR VALUES IN (2);
CREATE TABLE visits_x PARTITION OF visits DEFAULT;

CREATE TABLE chats (id bigint PRIMARY KEY, a bigint REFERENCES users @, b bigint REFERENCES users @,
  a_sig varchar(80), b_sig varchar(80), n int DEFAULT 0);
CREATE TABLE chat_log (id bigint, a bigint, b bigint, before text, n int DEFAULT 0);
CREATE TABLE pins (id bigint PRIMARY KEY, chat_id bigint NOT NULL REFERENCES chats @, n int DEFAULT 0);

CREATE TABLE tickets (id bigint PRIMARY KEY, user_id bigint, news text, n int DEFAULT 0);
CREATE TABLE files (id bigint PRIMARY KEY, ticket_id bigint NOT NULL REFERENCES tickets @, name text, n int DEFAULT 0);

CREATE TABLE carts (id bigint PRIMARY KEY, user_id bigint NOT NULL REFERENCES users @, n int DEFAULT 0);
CREATE TABLE orders (id bigint PRIMARY KEY, cart_id bigint REFERENCES carts ON DELETE SET NULL @, ship_to text, n int DEFAULT 0);
CREATE TABLE bills (id bigint PRIMARY KEY, user_id bigint NOT NULL REFERENCES users @, memo varchar(80), n int DEFAULT 0);

CREATE TABLE order_log (id bigint PRIMARY KEY, cart_id bigint, ship_to text, n int DEFAULT 0);
CREATE TABLE gifts (id bigint PRIMARY KEY, user_id bigint, card text, n int DEFAULT 0);

-- copiers.py adds columns and triggers.
CREATE TABLE letters (id bigint PRIMARY KEY, user_id bigint, sender text, n int DEFAULT 0) PARTITION BY HASH (id);
CREATE TABLE letters_0 PARTITION OF letters FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE letters_1 PARTITION OF letters FOR VALUES WITH (MODULUS 2, REMAINDER 1);

CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO public.order_log (id, cart_id, ship_to) VALUES (NEW.id, NEW.cart_id, NEW.ship_to);
  RETURN NULL;
END $$;
CREATE TRIGGER log_order AFTER UPDATE ON orders FOR EACH ROW WHEN (OLD.cart_id IS NOT NULL AND NEW.cart_id IS NULL)
EXECUTE FUNCTION log_order();

CREATE FUNCTION log_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO public.note_log (id, case_id, body) VALUES (OLD.id, OLD.case_id, OLD.body);
  RETURN NULL;
END $$;
CREATE TRIGGER log_note AFTER UPDATE OF body OR DELETE ON notes FOR EACH ROW EXECUTE FUNCTION log_note();

CREATE FUNCTION log_chat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO public.chat_log (id, a, b, before) VALUES (NEW.id, NEW.a, NEW.b, concat(OLD.a_sig, OLD.b_sig));
  RETURN NULL;
END $$;
CREATE TRIGGER log_chat AFTER UPDATE ON chats FOR EACH ROW EXECUTE FUNCTION log_chat();

CREATE FUNCTION note_removal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE public.tickets SET news = 'Removed ' || OLD.name WHERE id = OLD.ticket_id;
  RETURN NULL;
END $$;
CREATE TRIGGER note_removal AFTER DELETE ON files FOR EACH ROW EXECUTE FUNCTION note_removal();

CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.n := OLD.n + 1;
  RETURN NEW;
END $$;
CREATE TRIGGER count_update BEFORE UPDATE ON homes FOR EACH ROW EXECUTE FUNCTION count_update();
