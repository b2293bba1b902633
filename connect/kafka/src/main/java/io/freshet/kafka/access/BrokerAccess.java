package io.freshet.kafka.access;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.tls.Tls;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Where the brokers are and how to log in, as the options of a source or a sink say. They lack the password, which is kept sealed. */
public record BrokerAccess(String brokers, Map<String, String> options) {
    public static final String BROKERS = "brokers";
    public static final String PASSWORD = "password";

    static final String USER = "user";
    static final String SSLROOTCERT = "sslrootcert";
    static final String SSLCERT = "sslcert";
    static final String SSLKEY = "sslkey";
    static final String TOKEN_URL = "oauth_token_url";
    static final String SCOPE = "oauth_scope";
    static final String TOKEN_ROOTS = "oauth_sslrootcert";

    private static final String MECHANISM = "sasl_mechanism";
    private static final String SSLMODE = "sslmode";

    /** All but {@link #BROKERS} and {@link #PASSWORD}. */
    public static final List<String> OPTIONS =
            List.of(USER, MECHANISM, SSLMODE, SSLROOTCERT, SSLCERT, SSLKEY, TOKEN_URL, SCOPE, TOKEN_ROOTS);

    private static final String BROKER = "([\\w.-]+|\\[[0-9a-fA-F:.]+]):[0-9]{1,5}";
    private static final String OAUTH = "OAUTHBEARER";
    private static final List<String> MECHANISMS = List.of("SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN", OAUTH);
    private static final String VERIFIED = "verify-full";
    private static final String UNENCRYPTED = "disable";

    /** Takes its own options from a statement's, and refuses with 22023 if they don't agree. */
    public static BrokerAccess parse(Map<String, String> given) {
        Map<String, String> options = new TreeMap<>(given);
        options.keySet().retainAll(OPTIONS);
        List<String> brokers = Stream.of(given.getOrDefault(BROKERS, "").split(",", -1))
                .map(String::strip)
                .toList();
        BrokerAccess access = new BrokerAccess(String.join(",", brokers), options);
        require(
                brokers.stream().allMatch(broker -> broker.matches(BROKER)),
                "\"brokers\" must be host:port, or several with commas between them");
        require(
                MECHANISMS.contains(access.mechanism()),
                "\"sasl_mechanism\" must be one of " + String.join(", ", MECHANISMS));
        require(
                List.of(VERIFIED, UNENCRYPTED).contains(access.sslMode()),
                "\"sslmode\" must be " + VERIFIED + " or " + UNENCRYPTED);
        require(
                given.containsKey(USER)
                        || !(given.containsKey(PASSWORD)
                                || given.containsKey(MECHANISM)
                                || given.containsKey(TOKEN_URL)),
                "\"password\", \"sasl_mechanism\" and \"oauth_token_url\" need a \"user\"");
        require(given.containsKey(SSLCERT) == given.containsKey(SSLKEY), "\"sslcert\" and \"sslkey\" go together");
        require(!given.containsKey(SSLCERT) || access.sslMode().equals(VERIFIED), "\"sslcert\" needs TLS");
        require(
                access.mechanism().equals(OAUTH)
                        ? given.containsKey(TOKEN_URL)
                        : Stream.of(TOKEN_URL, SCOPE, TOKEN_ROOTS).noneMatch(given::containsKey),
                "\"oauth_token_url\" and the mechanism " + OAUTH
                        + " go together, and the other options of OAuth need them");
        if (given.containsKey(TOKEN_URL)) {
            WebService.check(TOKEN_URL, given.get(TOKEN_URL), true);
        }
        // It is stored, since a sink of 0.4.0 that has no mode must go on without TLS.
        if (!brokers.stream().allMatch(BrokerAccess::isOnLoopback)) {
            options.putIfAbsent(SSLMODE, VERIFIED);
        }
        return access;
    }

    /**
     * What all its clients share.
     *
     * @param password with OAuth, the client's secret
     */
    public Map<String, Object> settings(String clientId, String password) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
        settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, List.of());
        settings.put(CommonClientConfigs.CLIENT_ID_CONFIG, clientId);
        settings.put(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 10);
        String user = options.get(USER);
        settings.put(
                CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
                (user == null ? "" : "SASL_") + (sslMode().equals(VERIFIED) ? "SSL" : "PLAINTEXT"));
        settings.put(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG, BrokerTls.class);
        options.forEach((name, value) -> settings.put(settingOf(name), value));
        if (user != null) {
            Class<?> module = switch (mechanism()) {
                case "PLAIN" -> PlainLoginModule.class;
                case OAUTH -> OAuthBearerLoginModule.class;
                default -> ScramLoginModule.class;
            };
            Map<String, String> login = new TreeMap<>(Map.of("username", user, PASSWORD, password));
            if (mechanism().equals(OAUTH)) {
                // Clients with the same text here share a login, so it must have all that tells two apart.
                login.putAll(options);
                settings.put(SaslConfigs.SASL_LOGIN_CALLBACK_HANDLER_CLASS, OAuthLogin.class);
            }
            settings.put(SaslConfigs.SASL_MECHANISM, mechanism());
            settings.put(
                    SaslConfigs.SASL_JAAS_CONFIG,
                    login.entrySet().stream()
                            .map(each -> each.getKey() + "=" + quoted(each.getValue()))
                            .collect(Collectors.joining(" ", module.getName() + " required ", ";")));
        }
        return settings;
    }

    /** What to add to a report of silence, which is how a listener without TLS takes a handshake. */
    public String adviceOnSilence() {
        return sslMode().equals(VERIFIED) ? " (if the brokers have no TLS, give sslmode '" + UNENCRYPTED + "')" : "";
    }

    /** The name under which Kafka's clients pass an option on. */
    static String settingOf(String option) {
        return "freshet." + option;
    }

    private static boolean isOnLoopback(String broker) {
        return Tls.isLoopback(broker.substring(0, broker.lastIndexOf(':')).replaceAll("[\\[\\]]", ""));
    }

    private String mechanism() {
        return options.getOrDefault(MECHANISM, options.containsKey(TOKEN_URL) ? OAUTH : MECHANISMS.getFirst())
                .toUpperCase(Locale.ROOT);
    }

    /** A login is encrypted unless the statement says otherwise. */
    private String sslMode() {
        return options.getOrDefault(
                SSLMODE, Stream.of(USER, SSLROOTCERT, SSLCERT).anyMatch(options::containsKey) ? VERIFIED : UNENCRYPTED);
    }

    /** As a {@link java.io.StreamTokenizer} reads it. */
    private static String quoted(String text) {
        return '"'
                + text.replace("\\", "\\\\")
                        .replace("\"", "\\\"")
                        .replace("\n", "\\n")
                        .replace("\r", "\\r")
                + '"';
    }

    static void require(boolean condition, String advice) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, advice);
        }
    }
}
