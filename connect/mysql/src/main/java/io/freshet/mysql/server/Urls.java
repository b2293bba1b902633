package io.freshet.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the URLs of MySQL servers. Their parameters mean what they do in a URL of PostgreSQL's, but TLS is verified unless they say otherwise. */
public final class Urls {
    static final String MODE = "sslmode";
    static final String AUTHORITIES = "sslrootcert";
    static final String CERTIFICATE = "sslcert";
    static final String KEY = "sslkey";
    static final String VERIFY_FULL = "verify-full";
    static final String DISABLE = "disable";

    private static final List<String> PARAMETERS = List.of(MODE, AUTHORITIES, CERTIFICATE, KEY);
    private static final List<String> MODES = List.of(VERIFY_FULL, "verify-ca", DISABLE);
    private static final Pattern URL = Pattern.compile(
            "mysql://(?<user>[^:@/?]+)(?::(?<password>[^/?]*))?@"
                    + "(?<host>[\\w.-]+|\\[[0-9a-fA-F:.]+])(?::(?<port>[1-9]\\d{0,4}))?/(?<database>[^/?@]+)(?:\\?(?<query>.+))?");

    private Urls() {}

    /** An error never quotes it, since any part of a malformed one may be the password. */
    public static ServerUrl parse(String option, String url, ClusterConfig config) {
        Matcher parts = URL.matcher(url.strip());
        require(
                parts.matches(),
                option,
                "write mysql://user:password@host:port/database, with special characters percent-encoded");
        int port = Integer.parseInt(Objects.requireNonNullElse(parts.group("port"), "3306"));
        require(port <= 65535, option, "its port must be from 1 to 65535");
        Map<String, String> parameters = new TreeMap<>();
        for (String pair : parts.group("query") == null
                ? new String[0]
                : parts.group("query").split("&", -1)) {
            String[] sides = pair.split("=", 2);
            require(
                    sides.length == 2 && PARAMETERS.contains(sides[0]),
                    option,
                    "its parameters may be " + String.join(", ", PARAMETERS) + ", each as name=value");
            parameters.put(sides[0], decode(option, sides[1]));
        }
        String mode = parameters.getOrDefault(MODE, VERIFY_FULL);
        require(MODES.contains(mode), option, "sslmode must be one of " + String.join(", ", MODES));
        // Anybody can get a certificate from a public authority, so only the name in it proves anything.
        require(
                !mode.equals("verify-ca") || parameters.containsKey(AUTHORITIES),
                option,
                "sslmode=verify-ca needs sslrootcert");
        require(
                parameters.containsKey(CERTIFICATE) == parameters.containsKey(KEY),
                option,
                "sslcert and sslkey go together");
        return new ServerUrl(
                parts.group("host"),
                port,
                decode(option, parts.group("database")),
                decode(option, parts.group("user")),
                SealedPasswords.seal(decode(option, Objects.requireNonNullElse(parts.group("password"), "")), config),
                parameters);
    }

    private static String decode(String option, String encoded) {
        require(
                !Pattern.compile("%(?!\\p{XDigit}{2})|%00").matcher(encoded).find(),
                option,
                "a '%' must be followed by two hexadecimal digits, other than 00");
        return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
    }

    private static void require(boolean valid, String option, String advice) {
        if (!valid) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "the URL of \"" + option + "\" is not valid: " + advice);
        }
    }
}
