CREATE TABLE currencies (code text PRIMARY KEY);
CREATE TABLE addresses (id int PRIMARY KEY, street text);
CREATE TABLE customers (id text PRIMARY KEY, name text NOT NULL, email text UNIQUE, home int REFERENCES addresses,
  referred_by text);
CREATE TABLE accounts (id int PRIMARY KEY, customer_id text NOT NULL REFERENCES customers ON DELETE CASCADE,
  currency text NOT NULL REFERENCES currencies);
CREATE TABLE entries (account_id int NOT NULL REFERENCES accounts, id int, cents bigint,
  PRIMARY KEY (account_id, id)) PARTITION BY RANGE (id);
CREATE TABLE entries_old PARTITION OF entries FOR VALUES FROM (1) TO (26);
CREATE TABLE entries_new PARTITION OF entries DEFAULT;
CREATE TABLE receipts (account_id int NOT NULL, entry_id int NOT NULL, scan bytea,
  PRIMARY KEY (account_id, entry_id), FOREIGN KEY (account_id, entry_id) REFERENCES entries);
CREATE TABLE transfers (id int PRIMARY KEY, sender text REFERENCES customers, receiver text REFERENCES customers, cents bigint,
  sender_name text);
CREATE TABLE bills (id int PRIMARY KEY, customer_id text REFERENCES customers, payer_name text, cents bigint);
CREATE TABLE checks (id int PRIMARY KEY, customer_id text NOT NULL, checked_at date NOT NULL);
CREATE TABLE newsletter (email text PRIMARY KEY);

CREATE INDEX ON customers (home);
CREATE INDEX ON customers (referred_by);
CREATE INDEX ON accounts (customer_id);
CREATE INDEX ON transfers (sender);
CREATE INDEX ON transfers (receiver);
CREATE INDEX ON bills (customer_id);
CREATE INDEX ON checks (customer_id);
GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO app;

-- The first two customers share a home and a transfer, and the third has a check that must be kept.
-- The first referred the fourth.
INSERT INTO currencies VALUES ('EUR');
INSERT INTO addresses VALUES (1, 'Shared street'), (2, 'Third street'), (3, 'Fourth street');
INSERT INTO customers SELECT 'cus-' || n, 'Customer ' || n, n || '@example.test', greatest(n - 1, 1) FROM generate_series(1, 4) n;
UPDATE customers SET referred_by = 'cus-1' WHERE id = 'cus-4';
INSERT INTO accounts SELECT n, 'cus-' || n, 'EUR' FROM generate_series(1, 4) n;
INSERT INTO entries SELECT id, n, 100 * n FROM accounts, generate_series(1, 50) n;
INSERT INTO receipts SELECT id, 1, 'scan' FROM accounts;
INSERT INTO transfers VALUES (1, 'cus-1', 'cus-2', 500, 'Customer 1');
INSERT INTO bills SELECT n, 'cus-' || n, 'Customer ' || n, 900 FROM generate_series(1, 4) n;
INSERT INTO checks VALUES (1, 'cus-3', current_date - 30);
INSERT INTO newsletter SELECT email FROM customers;
