package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.postgresql.Driver;
import org.postgresql.util.PSQLState;

/** Turns connection URLs into {@link ServerUrl}s, whose passwords only the cluster's secret opens. */
public final class Urls {
    private static final String HOST = "[\\w.-]+|\\[[0-9a-fA-F:.]+]";
    private static final Pattern URL =
            Pattern.compile("postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^/?]*))?@)?" + "(?<host>" + HOST
                    + ")?(?::(?<port>\\d{1,5}))?(?<others>,[^/?@]*)?(?:/(?<dbname>[^/?@]*))?(?:\\?(?<query>.*))?");
    /** The parts of a URL that its parameters can give too. */
    private static final List<String> PARTS = List.of("user", "password", "host", "port", "dbname");

    private static final int CONNECT_SECONDS = 2;
    private static final String DEFAULT_PORT = "5432";

    private Urls() {}

    /** Reads a URL as libpq would. An error never quotes it, since any part of a malformed one may be the password. */
    public static ServerUrl parse(String option, String url, ClusterConfig config) {
        Matcher parts = URL.matcher(url.strip());
        if (!parts.matches()) {
            throw invalid(
                    option,
                    "write postgres://user:password@host:port/database, with special characters percent-encoded");
        }
        Map<String, String> parameters = new TreeMap<>();
        for (String name : PARTS) {
            parameters.put(name, decode(option, Objects.requireNonNullElse(parts.group(name), "")));
        }
        for (String pair : Objects.requireNonNullElse(parts.group("query"), "").split("&", -1)) {
            if (!pair.isEmpty()) {
                add(option, pair, parameters);
            }
        }
        parameters.values().removeIf(String::isEmpty);
        String host = parameters.getOrDefault("host", "").replaceFirst("^[0-9a-fA-F.]*:[0-9a-fA-F:.]*$", "[$0]");
        String port = parameters.getOrDefault("port", DEFAULT_PORT);
        String user = parameters.getOrDefault("user", "");
        String database = parameters.getOrDefault("dbname", user);
        String password = SealedPasswords.seal(parameters.getOrDefault("password", ""), config);
        PARTS.forEach(parameters::remove);
        if (parts.group("others") != null || !host.matches(HOST)) {
            throw invalid(option, "it must name one host, by TCP. Give each standby as a \"standby\" of its own");
        }
        if (user.isEmpty() || !port.matches("0*[1-9][0-9]{0,4}") || Integer.parseInt(port) > 65535) {
            throw invalid(option, user.isEmpty() ? "it names no user" : "its port must be from 1 to 65535");
        }
        // Anybody can get a certificate from a public authority, so only the name in it proves anything.
        if (LibpqTls.SYSTEM.equals(parameters.get(UrlParameter.SSLROOTCERT.key()))
                && !parameters
                        .computeIfAbsent(UrlParameter.SSLMODE.key(), _ -> "verify-full")
                        .equals("verify-full")) {
            throw invalid(option, "sslrootcert=system needs sslmode=verify-full");
        }
        if ("direct".equals(parameters.get(UrlParameter.SSLNEGOTIATION.key()))
                && !parameters.getOrDefault(UrlParameter.SSLMODE.key(), "").matches("require|verify-.*")) {
            throw invalid(option, "sslnegotiation=direct needs sslmode=require, verify-ca or verify-full");
        }
        verifyIfDistant(host, parameters);
        parameters.computeIfPresent(UrlParameter.SSLPASSWORD.key(), (_, plain) -> SealedPasswords.seal(plain, config));
        return new ServerUrl(host, Integer.parseInt(port), database, user, password, parameters);
    }

    /**
     * libpq's default lets a man in the middle have the password and the rows. The mode is stored, so a source or sink from before this
     * rule goes on as it was.
     */
    private static void verifyIfDistant(String host, Map<String, String> parameters) {
        if (!parameters.containsKey(UrlParameter.SSLMODE.key())
                && !"require".equals(parameters.get(UrlParameter.CHANNEL_BINDING.key()))
                && !isOnLoopback(host)) {
            String roots = parameters.computeIfAbsent(UrlParameter.SSLROOTCERT.key(), _ -> LibpqTls.SYSTEM);
            parameters.put(UrlParameter.SSLMODE.key(), roots.equals(LibpqTls.SYSTEM) ? "verify-full" : "verify-ca");
        }
    }

    private static boolean isOnLoopback(String host) {
        try {
            return Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    /** Logs in with {@link #properties} and the caller's own. */
    public static Connection connect(ServerUrl server, Properties properties) throws SQLException {
        try {
            return Objects.requireNonNull(new Driver().connect(jdbcUrl(server), properties));
        } catch (SQLException e) {
            boolean isOfTls = e.getCause() instanceof SSLException
                    || PSQLState.CONNECTION_REJECTED.getState().equals(e.getSQLState());
            if (isOfTls && LibpqTls.SYSTEM.equals(server.parameters().get(UrlParameter.SSLROOTCERT.key()))) {
                throw new SQLException(
                        Sessions.describe(e)
                                + " (name its authority with sslrootcert, or do without a check with sslmode=prefer)",
                        e.getSQLState(),
                        e);
            }
            throw e;
        }
    }

    private static void add(String option, String pair, Map<String, String> parameters) {
        String[] sides = pair.split("=", 2);
        if (sides.length < 2) {
            throw invalid(option, "each parameter must be written name=value");
        }
        String key = sides[0].equals("database") ? "dbname" : decode(option, sides[0]);
        String value = decode(option, sides[1]);
        if (pair.equals("ssl=true") || pair.equals("requiressl=1")) {
            parameters.put(UrlParameter.SSLMODE.key(), "require");
        } else if (PARTS.contains(key)) {
            parameters.put(key, value);
        } else if (UrlParameter.UNSUPPORTED.contains(key)) {
            throw invalid(option, "Freshet does not support its parameter " + key);
        } else if (!UrlParameter.OVERRULED.contains(key)) {
            String objection = UrlParameter.named(key)
                    .orElseThrow(() -> invalid(option, "its parameters may only be libpq's, such as sslmode"))
                    .objectionTo(value);
            if (objection != null) {
                throw invalid(option, objection);
            }
            parameters.put(key, value);
        }
    }

    static String jdbcUrl(ServerUrl server) {
        return "jdbc:postgresql://" + server + "/" + URLEncoder.encode(server.database(), UTF_8);
    }

    /** What the driver needs to log in. */
    public static Properties properties(ServerUrl server, ClusterConfig config) throws SQLException {
        Properties properties = new Properties();
        for (UrlParameter parameter : UrlParameter.values()) {
            String value = server.parameters().get(parameter.key());
            if (value != null) {
                properties.setProperty(
                        parameter.property(), parameter == UrlParameter.SSLPASSWORD ? unseal(value, config) : value);
            }
        }
        // Zero would mean for ever, and a server that is gone would never be tried again.
        if (Integer.parseInt(properties.getProperty(UrlParameter.CONNECT_TIMEOUT.property(), "0")) <= 0) {
            properties.setProperty(UrlParameter.CONNECT_TIMEOUT.property(), Integer.toString(CONNECT_SECONDS));
        }
        properties.setProperty("user", server.user());
        properties.setProperty("password", passwordOf(server, config));
        properties.setProperty("sslfactory", LibpqTls.class.getName());
        properties.setProperty("sslhostnameverifier", LibpqHostNames.class.getName());
        return properties;
    }

    static String passwordOf(ServerUrl server, ClusterConfig config) throws SQLException {
        return unseal(server.sealedPassword(), config);
    }

    private static String unseal(String text, ClusterConfig config) throws SQLException {
        return SealedPasswords.open(text, config)
                .orElseThrow(
                        () -> new SQLException(
                                "its password was stored under another cluster secret: give it again with ALTER SOURCE ... SET, or make the sink again"));
    }

    private static String decode(String option, String encoded) {
        if (encoded.contains("%00")) {
            throw invalid(option, "it may not hold %00");
        }
        try {
            return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException e) {
            throw invalid(option, "a '%' must be followed by two hexadecimal digits");
        }
    }

    private static SqlException invalid(String option, String advice) {
        return new SqlException(
                SqlState.INVALID_PARAMETER_VALUE, "the URL of \"" + option + "\" is not valid: " + advice);
    }
}
