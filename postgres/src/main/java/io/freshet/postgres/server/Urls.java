package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Turns connection URLs into {@link SourceDef.Server}s, whose passwords only the cluster's secret opens. */
public final class Urls {
    /** The driver has others that load classes or write files. */
    private static final List<String> PARAMETERS = List.of("sslmode", "sslrootcert", "sslcert", "sslkey");

    private static final Pattern URL = Pattern.compile(
            "postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^/?]*))?@)?"
                    + "(?<host>[\\w.-]+|\\[[0-9a-fA-F:.]+])(?::(?<port>\\d{1,5}))?(?:/(?<database>[^/?@]*))?(?:\\?(?<query>.*))?");
    private static final int DEFAULT_PORT = 5432;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom NONCES = new SecureRandom();

    private Urls() {}

    /** Reads a URL as libpq would. An error never quotes it, since any part of a malformed one may be the password. */
    public static SourceDef.Server parse(String option, String url, ClusterConfig config) {
        Matcher parts = URL.matcher(url.strip());
        if (!parts.matches()) {
            throw invalid(
                    option,
                    "write postgres://user:password@host:port/database, with special characters percent-encoded");
        }
        Map<String, String> parameters = new TreeMap<>();
        for (String name : List.of("user", "password", "database")) {
            parameters.put(name, decode(option, Objects.requireNonNullElse(parts.group(name), "")));
        }
        for (String pair : Objects.requireNonNullElse(parts.group("query"), "").split("&", -1)) {
            String[] sides = pair.split("=", 2);
            if (sides.length == 2 && (PARAMETERS.contains(sides[0]) || parameters.containsKey(sides[0]))) {
                parameters.put(sides[0], decode(option, sides[1]));
            } else if (!pair.isEmpty()) {
                throw invalid(option, "its parameters may only be user, password, " + String.join(", ", PARAMETERS));
            }
        }
        String user = Objects.requireNonNull(parameters.remove("user"));
        String database = Objects.requireNonNull(parameters.remove("database"));
        String password = seal(Objects.requireNonNull(parameters.remove("password")), config);
        int port = parts.group("port") == null ? DEFAULT_PORT : Integer.parseInt(parts.group("port"));
        if (user.isEmpty() || port < 1 || port > 65535) {
            throw invalid(option, user.isEmpty() ? "it names no user" : "its port must be from 1 to 65535");
        }
        return new SourceDef.Server(
                parts.group("host"), port, database.isEmpty() ? user : database, user, password, parameters);
    }

    /** The source for another cluster, which has a secret of its own. */
    public static SourceDef resealed(SourceDef source, ClusterConfig from, ClusterConfig to) {
        List<SourceDef.Server> servers = new ArrayList<>();
        for (SourceDef.Server server : source.servers()) {
            try {
                String password = seal(passwordOf(server, from), to);
                servers.add(new SourceDef.Server(
                        server.host(), server.port(), server.database(), server.user(), password, server.parameters()));
            } catch (SQLException e) {
                // It did not work before either, and the source will say so.
                servers.add(server);
            }
        }
        return source.on(servers);
    }

    static String passwordOf(SourceDef.Server server, ClusterConfig config) throws SQLException {
        byte[] sealed = Base64.getDecoder().decode(server.sealedPassword());
        try {
            Cipher cipher = cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(sealed, NONCE_BYTES), config);
            return new String(cipher.doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES), UTF_8);
        } catch (GeneralSecurityException e) {
            throw new SQLException(
                    "its password was stored under another cluster secret: give it again with ALTER SOURCE ... SET", e);
        }
    }

    private static String seal(String password, ClusterConfig config) {
        byte[] nonce = new byte[NONCE_BYTES];
        NONCES.nextBytes(nonce);
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce, config).doFinal(password.getBytes(UTF_8));
            return Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(NONCE_BYTES + sealed.length)
                            .put(nonce)
                            .put(sealed)
                            .array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM has AES-GCM", e);
        }
    }

    private static Cipher cipher(int mode, byte[] nonce, ClusterConfig config) throws GeneralSecurityException {
        byte[] key =
                MessageDigest.getInstance("SHA-256").digest(("source passwords:" + config.secret()).getBytes(UTF_8));
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }

    private static String decode(String option, String encoded) {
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
