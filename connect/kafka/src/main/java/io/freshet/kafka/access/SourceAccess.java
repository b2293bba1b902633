package io.freshet.kafka.access;

import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.runtime.config.ClusterConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidConfigurationException;

/** A source's brokers and registry, with their passwords at hand. */
public final class SourceAccess {
    public static final String KIND = "kafka";

    private static final String REGISTRY = "registry";
    private static final String REGISTRY_USER = "registry_user";
    private static final String REGISTRY_PASSWORD = "registry_password";
    private static final String REGISTRY_ROOTS = "registry_sslrootcert";
    private static final String TRANSACTIONS = "transactions";
    private static final String PARTIAL = "partial";
    private static final List<String> OF_REGISTRY = List.of(REGISTRY, REGISTRY_USER, REGISTRY_ROOTS);
    private static final List<String> SECRETS = List.of(BrokerAccess.PASSWORD, REGISTRY_PASSWORD);

    private final SourceDef source;
    private final ClusterConfig config;
    private final BrokerAccess brokers;

    public SourceAccess(SourceDef source, ClusterConfig config) {
        Map<String, String> options = new TreeMap<>();
        BrokerAccess.OPTIONS.forEach(name -> source.text(name).ifPresent(value -> options.put(name, value)));
        this.source = source;
        this.config = config;
        this.brokers = new BrokerAccess(source.text(BrokerAccess.BROKERS).orElseThrow(), options);
    }

    /** Checks a statement's options, and gives them as they are stored. */
    public static List<SourceOption> parse(GivenOptions given, ClusterConfig config) {
        List<String> known = Stream.of(
                        List.of(BrokerAccess.BROKERS),
                        BrokerAccess.OPTIONS,
                        OF_REGISTRY,
                        SECRETS,
                        List.of(TRANSACTIONS))
                .flatMap(List::stream)
                .toList();
        given.requireAmong(known.toArray(String[]::new));
        Map<String, String> values = new HashMap<>();
        known.stream().filter(name -> !given.all(name).isEmpty()).forEach(name -> values.put(name, given.only(name)));
        BrokerAccess access = BrokerAccess.parse(values);
        if (values.containsKey(REGISTRY)) {
            WebService.check(REGISTRY, values.get(REGISTRY), values.containsKey(REGISTRY_USER));
        }
        BrokerAccess.require(
                values.containsKey(REGISTRY) || OF_REGISTRY.stream().noneMatch(values::containsKey),
                "the options of a registry need a \"registry\"");
        BrokerAccess.require(
                values.containsKey(REGISTRY_USER) || !values.containsKey(REGISTRY_PASSWORD),
                "\"registry_password\" needs a \"registry_user\"");
        BrokerAccess.require(
                List.of("whole", PARTIAL).contains(values.getOrDefault(TRANSACTIONS, PARTIAL)),
                "\"transactions\" must be whole or partial");
        values.putAll(access.options());
        values.put(BrokerAccess.BROKERS, access.brokers());
        return known.stream()
                .filter(values::containsKey)
                .<SourceOption>map(name -> SECRETS.contains(name)
                        ? new SourceOption.Secret(name, SealedPasswords.seal(values.getOrDefault(name, ""), config))
                        : new SourceOption.Text(name, values.getOrDefault(name, "")))
                .toList();
    }

    public BrokerAccess brokers() {
        return brokers;
    }

    /** What all its clients of Kafka share. */
    public Map<String, Object> settings() {
        return brokers.settings("freshet-" + source.name(), secret(BrokerAccess.PASSWORD));
    }

    public boolean takesPartialTransactions() {
        return source.text(TRANSACTIONS).filter(PARTIAL::equals).isPresent();
    }

    public boolean hasRegistry() {
        return source.text(REGISTRY).isPresent();
    }

    /** The caller closes it. */
    public WebService openRegistry() {
        return new WebService(
                source.text(REGISTRY).orElseThrow(),
                source.text(REGISTRY_ROOTS).orElse(null),
                source.text(REGISTRY_USER).orElse(null),
                secret(REGISTRY_PASSWORD));
    }

    private String secret(String name) {
        for (SourceOption option : source.options()) {
            if (option instanceof SourceOption.Secret secret && secret.name().equals(name)) {
                return SealedPasswords.open(secret.sealed(), config)
                        .orElseThrow(
                                () -> new InvalidConfigurationException(
                                        "its password was stored under another cluster secret: give it again with ALTER SOURCE"));
            }
        }
        return "";
    }
}
