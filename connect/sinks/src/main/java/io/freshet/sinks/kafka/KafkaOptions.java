package io.freshet.sinks.kafka;

import io.freshet.connect.api.SealedPasswords;
import io.freshet.connect.sinks.TargetException;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.tls.Tls;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Reads the options of CREATE SINK, and turns them into the settings that all of a sink's clients share. */
public final class KafkaOptions {
    private static final String BROKER = "([\\w.-]+|\\[[0-9a-fA-F:.]+]):[0-9]{1,5}";
    private static final int MAX_TOPIC_LENGTH = 249 - TopicProgress.SUFFIX.length();
    private static final List<String> MECHANISMS = List.of("SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN");
    private static final String VERIFIED = "verify-full";
    private static final String UNENCRYPTED = "disable";

    private KafkaOptions() {}

    public static SinkDef.Topic parse(Map<String, String> given, ClusterConfig config) {
        Map<String, String> options = new TreeMap<>(given);
        options.keySet().removeAll(Set.of("brokers", "topic", "password"));
        List<String> brokers = Stream.of(given.getOrDefault("brokers", "").split(",", -1))
                .map(String::strip)
                .toList();
        String topic = given.getOrDefault("topic", "");
        require(
                brokers.stream().allMatch(broker -> broker.matches(BROKER)),
                "\"brokers\" must be host:port, or several with commas between them");
        require(
                topic.matches("[\\w.-]{1," + MAX_TOPIC_LENGTH + "}")
                        && !topic.matches("\\.\\.?")
                        && !topic.endsWith(TopicProgress.SUFFIX),
                "\"topic\" must be 1 to " + MAX_TOPIC_LENGTH + " letters, digits, '.', '_' and '-', and not end in "
                        + TopicProgress.SUFFIX);
        require(
                MECHANISMS.contains(mechanism(options)),
                "\"sasl_mechanism\" must be one of " + String.join(", ", MECHANISMS));
        require(
                List.of(VERIFIED, UNENCRYPTED).contains(sslMode(options)),
                "\"sslmode\" must be " + VERIFIED + " or " + UNENCRYPTED);
        require(
                given.containsKey("user") || !(given.containsKey("password") || given.containsKey("sasl_mechanism")),
                "\"password\" and \"sasl_mechanism\" need a \"user\"");
        // It is stored, since a sink of 0.4.0 that has no mode must go on without TLS.
        if (!brokers.stream().allMatch(KafkaOptions::isOnLoopback)) {
            options.putIfAbsent("sslmode", VERIFIED);
        }
        return new SinkDef.Topic(
                String.join(",", brokers),
                topic,
                options,
                SealedPasswords.seal(given.getOrDefault("password", ""), config));
    }

    static Map<String, Object> settings(SinkDef.Topic topic, ClusterConfig config) throws TargetException {
        Map<String, String> options = topic.options();
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, topic.brokers());
        settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, List.of());
        settings.put(CommonClientConfigs.CLIENT_ID_CONFIG, "freshet-" + topic.name());
        settings.put(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 10);
        String user = options.get("user");
        settings.put(
                CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
                (user == null ? "" : "SASL_") + (sslMode(options).equals(VERIFIED) ? "SSL" : "PLAINTEXT"));
        settings.put(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG, BrokerTls.class);
        String authority = options.get("sslrootcert");
        if (authority != null) {
            settings.put(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG, authority);
        }
        if (user != null) {
            String password = SealedPasswords.open(topic.sealedPassword(), config)
                    .orElseThrow(() -> new TargetException(
                            TargetException.Kind.REFUSED,
                            "its password was stored under another cluster secret: make the sink again"));
            Class<?> module = mechanism(options).equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
            settings.put(SaslConfigs.SASL_MECHANISM, mechanism(options));
            settings.put(
                    SaslConfigs.SASL_JAAS_CONFIG,
                    module.getName() + " required username=" + quoted(user) + " password=" + quoted(password) + ";");
        }
        return settings;
    }

    /** What to add to a report of silence, which is how a listener without TLS takes a handshake. */
    static String adviceOnSilence(SinkDef.Topic topic) {
        return sslMode(topic.options()).equals(VERIFIED)
                ? " (if the brokers have no TLS, give sslmode '" + UNENCRYPTED + "')"
                : "";
    }

    private static boolean isOnLoopback(String broker) {
        return Tls.isLoopback(broker.substring(0, broker.lastIndexOf(':')).replaceAll("[\\[\\]]", ""));
    }

    private static String mechanism(Map<String, String> options) {
        return options.getOrDefault("sasl_mechanism", MECHANISMS.getFirst()).toUpperCase(Locale.ROOT);
    }

    /** A login is encrypted unless the statement says otherwise. */
    private static String sslMode(Map<String, String> options) {
        return options.getOrDefault(
                "sslmode", options.containsKey("user") || options.containsKey("sslrootcert") ? VERIFIED : UNENCRYPTED);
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

    private static void require(boolean condition, String advice) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, advice);
        }
    }
}
