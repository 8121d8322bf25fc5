-- Under the default collation, erasing Ann would delete ann's payments too.
CREATE TABLE IF NOT EXISTS payments (
  id BIGINT AUTO_INCREMENT PRIMARY KEY,
  customer VARBINARY(128) NOT NULL,
  cents BIGINT NOT NULL,
  INDEX (customer)
);
