package dev.cenotaph.authority.api;

import dev.cenotaph.authority.access.api.TokenRoutes;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.export.Export;
import dev.cenotaph.authority.fences.api.AddressGuard;
import dev.cenotaph.authority.fences.api.ErasureRoutes;
import dev.cenotaph.authority.fences.api.Previews;
import dev.cenotaph.authority.fences.api.ResolveRoute;
import dev.cenotaph.authority.fences.api.SubjectRoutes;
import dev.cenotaph.authority.hosting.api.HostingRoutes;
import dev.cenotaph.authority.hosting.api.ReopeningGuard;
import dev.cenotaph.authority.placement.api.ShardRoutes;
import dev.cenotaph.authority.progress.api.CustodyRoutes;
import dev.cenotaph.authority.progress.api.NewerRowsRoute;
import dev.cenotaph.authority.requests.api.BatchRoutes;
import dev.cenotaph.authority.requests.api.HoldRoutes;
import dev.cenotaph.authority.requests.api.PolicyRoutes;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.RevokedException;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.stores.api.RegisteredStores;
import dev.cenotaph.authority.stores.api.StoreDirectory;
import dev.cenotaph.authority.stores.api.StoreRoutes;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import java.util.function.Consumer;

/** The authority's HTTP routes, and the connections to the stores that some of them read. */
public final class AuthorityApi implements Consumer<Routes>, AutoCloseable {
  private final Authority authority;
  private final AuditLog audit;
  private final NodeConfig config;
  private final StoreDirectory directory;
  private final RegisteredStores stores;

  public AuthorityApi(NodeConfig config, Authority authority, AuditLog audit) {
    this.authority = authority;
    this.audit = audit;
    this.config = config;
    directory = new StoreDirectory(config, authority.controls());
    stores = new RegisteredStores(authority, directory);
    AddressGuard addresses = new AddressGuard(authority.controls(), stores);
    authority.controls().screenWith(addresses);
    audit.screenWith(addresses);
    authority.checkReopeningsWith(new ReopeningGuard(authority, stores));
    authority
        .controls()
        .auditTo(events -> audit.recordAll(events.stream().map(Action::of).toList()));
  }

  private static Problem unavailable(UnavailableException e) {
    Problem problem = new Problem(503, e.getMessage());
    return e.reason().map(why -> problem.with("reason", why.reason())).orElse(problem);
  }

  @Override
  public void accept(Routes routes) {
    routes.explain(UnavailableException.class, AuthorityApi::unavailable);
    routes.explain(ConflictException.class, e -> new Problem(409, e.getMessage()));
    routes.explain(RevokedException.class, e -> new Problem(401, e.getMessage()));
    new ErasureRoutes(authority).addTo(routes);
    new NewerRowsRoute(authority).addTo(routes);
    new SubjectRoutes(authority).addTo(routes);
    Previews previews = new Previews(authority.controls(), stores);
    previews.addTo(routes);
    new HoldRoutes(authority, previews, stores).addTo(routes);
    new PolicyRoutes(config, authority.controls()).addTo(routes);
    new BatchRoutes(authority.controls()).addTo(routes);
    new TokenRoutes(config, authority.controls(), stores).addTo(routes);
    new StoreRoutes(config, authority, stores, audit).addTo(routes);
    new ShardRoutes(config, authority.controls(), directory).addTo(routes);
    new HostingRoutes(authority, stores, directory.hubs()).addTo(routes);
    routes.post(
        "/v1/resolve",
        new ResolveRoute(authority.controls(), directory.hubs(), audit),
        Role.OPERATOR);
    new CustodyRoutes(authority.custodian(), audit).addTo(routes);
    routes.get("/v1/stores", stores::list, Calls.READERS);
    routes.get(
        "/v1/subjects/{subject}/export", new Export(authority, stores, audit), Role.OPERATOR);
  }

  @Override
  public void close() {
    directory.close();
  }
}
