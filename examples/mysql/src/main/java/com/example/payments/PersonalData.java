package com.example.payments;

import dev.cenotaph.service.Tables;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.stereotype.Component;

/** All that this service tells Cenotaph of its tables. */
@Component
class PersonalData implements Tables<JdbcClient> {
  @Override
  public long delete(JdbcClient db, String customer, int limit) {
    return db.sql("DELETE FROM payments WHERE customer = ? LIMIT ?")
        .params(customer, limit)
        .update();
  }

  @Override
  public long count(JdbcClient db, String customer) {
    return db.sql("SELECT count(*) FROM payments WHERE customer = ?")
        .param(customer)
        .query(Long.class)
        .single();
  }
}
