import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/**
 * Iceberg's own JDBC catalog behind its own REST servlet, on loopback and with no tokens. The
 * arguments are the port, a SQLite file, and the S3 server's address, access key and secret key.
 */
public final class RestCatalog {
  private RestCatalog() {}

  public static void main(String[] args) throws Exception {
    Map<String, String> settings = new HashMap<>();
    settings.put("uri", "jdbc:sqlite:" + args[1]);
    settings.put("clients", "1");
    settings.put("jdbc.schema-version", "V1");
    settings.put("warehouse", "s3://lake");
    settings.put("io-impl", S3FileIO.class.getName());
    settings.put("s3.endpoint", args[2]);
    settings.put("s3.access-key-id", args[3]);
    settings.put("s3.secret-access-key", args[4]);
    settings.put("s3.path-style-access", "true");
    settings.put("client.region", "us-east-1");
    JdbcCatalog catalog = new JdbcCatalog();
    catalog.initialize("lake", settings);

    ServletContextHandler routes = new ServletContextHandler();
    routes.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
    Server server = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    server.setHandler(routes);
    server.start();
    server.join();
  }
}
