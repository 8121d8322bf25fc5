package com.example.payments;

import dev.cenotaph.service.Reading;
import dev.cenotaph.service.RefusedException;
import dev.cenotaph.service.UnavailableException;
import dev.cenotaph.spring.Fence;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** An ordinary controller, with one call to the fence in each method. */
@SpringBootApplication
@RestController
public class Payments {
  private final JdbcClient db;
  private final Fence fence;

  Payments(JdbcClient db, Fence fence) {
    this.db = db;
    this.fence = fence;
  }

  public static void main(String[] args) {
    SpringApplication.run(Payments.class, args);
  }

  /** {@code check_ms} stands for a slow check against fraud, before the payment commits. */
  @PostMapping("/payments/{customer}")
  @Transactional
  public String pay(
      @PathVariable("customer") String customer,
      @RequestParam(name = "generation", defaultValue = "1") long generation,
      @RequestParam(name = "check_ms", defaultValue = "0") long checkMs)
      throws InterruptedException {
    fence.write(customer, generation);
    db.sql("INSERT INTO payments (customer, cents) VALUES (?, 100)").param(customer).update();
    Thread.sleep(checkMs);
    return "paid\n";
  }

  @GetMapping("/payments/{customer}")
  public Reading<List<Long>> statement(@PathVariable("customer") String customer) {
    String query = "SELECT cents FROM payments WHERE customer = ?";
    return fence.read(customer, () -> db.sql(query).param(customer).query(Long.class).list());
  }

  @GetMapping("/fence")
  public String fence() {
    return fence.isLocal() ? "local\n" : "gate\n";
  }

  @ExceptionHandler
  ResponseEntity<String> refused(RefusedException e) {
    return ResponseEntity.status(409).body("refused: " + e.reason() + "\n");
  }

  @ExceptionHandler
  ResponseEntity<String> unavailable(UnavailableException e) {
    return ResponseEntity.status(503).body("try again\n");
  }
}
