CREATE TABLE customers (id text PRIMARY KEY, name text NOT NULL);
CREATE TABLE payments (
  customer_id text NOT NULL REFERENCES customers,
  id bigint GENERATED ALWAYS AS IDENTITY,
  cents bigint NOT NULL,
  PRIMARY KEY (customer_id, id)
);
GRANT SELECT, INSERT, UPDATE, DELETE ON customers, payments TO app;

INSERT INTO customers VALUES ('cus-1', 'First customer'), ('cus-2', 'Second customer');
INSERT INTO payments (customer_id, cents) SELECT id, 100 * n FROM customers, generate_series(1, 50) n;
