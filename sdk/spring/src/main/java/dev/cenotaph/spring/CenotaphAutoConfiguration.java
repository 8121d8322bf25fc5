package dev.cenotaph.spring;

import dev.cenotaph.gate.HubGate;
import dev.cenotaph.service.AppFile;
import dev.cenotaph.service.Endpoint;
import dev.cenotaph.service.Service;
import dev.cenotaph.service.Tables;
import dev.cenotaph.service.TestRoutes;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.sql.init.dependency.DependsOnDatabaseInitialization;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;

/** Joins an application that has a bean of {@code Tables<JdbcClient>}. */
@AutoConfiguration
@EnableConfigurationProperties(CenotaphProperties.class)
public class CenotaphAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  HubGate cenotaphGate(CenotaphProperties settings) throws IOException {
    return AppFile.gate(
        Path.of(CenotaphProperties.required(settings.appFile(), "app-file")),
        CenotaphProperties.required(settings.store(), "store"),
        settings.writerToken(),
        settings.timeout());
  }

  /** Flyway's first run refuses a schema that has tables, so the migrations come first. */
  @Bean
  @DependsOnDatabaseInitialization
  Service cenotaphService(HubGate gate, DataSource source, Tables<JdbcClient> tables)
      throws SQLException {
    return Service.open(gate, source, new ClientTables(tables));
  }

  @Bean
  Fence cenotaphFence(
      Service service, DataSource source, ObjectProvider<PlatformTransactionManager> managers) {
    return new Fence(
        service, source, managers.getIfUnique(() -> new JdbcTransactionManager(source)));
  }

  /** It checks the hubs' token itself, and comes before the application's own security. */
  @Bean
  FilterRegistrationBean<Filter> cenotaphEndpoint(
      Service service, CenotaphProperties settings, ObjectProvider<TestRoutes> test)
      throws IOException {
    Path token = Path.of(CenotaphProperties.required(settings.hubTokenFile(), "hub-token-file"));
    Endpoint endpoint = new Endpoint(service, Files.readString(token), test.getIfAvailable());
    var routes =
        new FilterRegistrationBean<Filter>(
            (request, response, chain) ->
                answer(endpoint, (HttpServletRequest) request, (HttpServletResponse) response));
    routes.addUrlPatterns(Endpoint.PREFIX + "*");
    routes.setOrder(Ordered.HIGHEST_PRECEDENCE);
    return routes;
  }

  private static void answer(
      Endpoint endpoint, HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    Endpoint.Response answer =
        endpoint.respond(
            request.getMethod(),
            request.getRequestURI().substring(request.getContextPath().length()),
            request.getHeader("Authorization"),
            request.getInputStream());
    response.setStatus(answer.status());
    response.setContentType("application/json");
    response.setContentLength(answer.body().length);
    response.getOutputStream().write(answer.body());
  }
}
