package io.freshet.checker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;

/** Where clients reach a cluster. Each request gives up after some time of silence. */
public record Gateway(String name, String host, int sqlPort, int httpPort, String password) {
    /** The name of the first user, and of the database. */
    public static final String USER = "freshet";

    public Connection connect(Duration silence) throws SQLException {
        return connect(silence, Map.of());
    }

    /** The same, with properties of the driver's that replace the usual ones. */
    public Connection connect(Duration silence, Map<String, String> others) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", USER);
        properties.setProperty("password", password);
        properties.setProperty("connectTimeout", "2");
        properties.setProperty("socketTimeout", "2");
        properties.putAll(others);
        Connection connection =
                DriverManager.getConnection("jdbc:postgresql://%s:%d/%s".formatted(host, sqlPort, USER), properties);
        connection.setNetworkTimeout(Runnable::run, (int) silence.toMillis());
        return connection;
    }

    /** As the benchmark's clients name it. */
    public Endpoint endpoint() {
        return new Endpoint(host, sqlPort, USER, USER, password);
    }

    public HttpURLConnection request(String path, Duration silence) throws IOException {
        return request(path, silence, USER, password);
    }

    public HttpURLConnection request(String path, Duration silence, String user, String secret) throws IOException {
        return request(
                path, silence, "Basic " + Base64.getEncoder().encodeToString((user + ":" + secret).getBytes(UTF_8)));
    }

    public HttpURLConnection request(String path, Duration silence, String authorization) throws IOException {
        HttpURLConnection request = (HttpURLConnection)
                URI.create("http://" + host + ":" + httpPort + path).toURL().openConnection(Proxy.NO_PROXY);
        request.setConnectTimeout((int) silence.toMillis());
        request.setReadTimeout((int) silence.toMillis());
        request.setRequestProperty("Authorization", authorization);
        return request;
    }

    @Override
    public String toString() {
        return name;
    }
}
