package io.freshet.bench.wire;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;

/** Where a server listens for SQL, and who logs in. */
public record Endpoint(String host, int port, String database, String user, String password) {
    /** That of a URL like {@code postgres://user:password@host:port/database}. */
    public static Endpoint of(String text) {
        URI url = URI.create(text);
        String[] login = Objects.requireNonNullElse(url.getUserInfo(), "").split(":", 2);
        return new Endpoint(
                url.getHost(),
                url.getPort() < 0 ? 5432 : url.getPort(),
                url.getPath().substring(1),
                login[0],
                login.length > 1 ? login[1] : "");
    }

    /** A blocking connection, for work that isn't timed. Its values arrive in PostgreSQL's text forms. */
    public Connection connect() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("password", password);
        properties.setProperty("preferQueryMode", "simple");
        return DriverManager.getConnection("jdbc:postgresql://" + this + "/" + database, properties);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
