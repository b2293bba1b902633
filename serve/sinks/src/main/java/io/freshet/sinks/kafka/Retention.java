package io.freshet.sinks.kafka;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Keeps a topic's records from expiring. Brokers make a missing topic with their defaults as soon as any producer asks about it, which
 * the sink's own can't be kept from doing.
 */
record Retention(Admin admin) {
    /** A login that may not read the settings learns of expiry only as it happens. */
    boolean expires(String topic) throws ExecutionException, InterruptedException {
        return expiringPolicy(topic).isPresent();
    }

    /** Gives a topic that expires by the brokers' default these settings, and says whether it now keeps its records. */
    boolean keep(String topic, Map<String, String> settings) throws ExecutionException, InterruptedException {
        ConfigEntry policy = expiringPolicy(topic).orElse(null);
        if (policy == null || policy.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG) {
            return policy == null;
        }
        List<AlterConfigOp> changes = settings.entrySet().stream()
                .map(setting -> new AlterConfigOp(
                        new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        try {
            admin.incrementalAlterConfigs(Map.of(resourceOf(topic), changes))
                    .all()
                    .get();
            return true;
        } catch (ExecutionException e) {
            requireUnauthorized(e);
            return false;
        }
    }

    private Optional<ConfigEntry> expiringPolicy(String topic) throws ExecutionException, InterruptedException {
        try {
            return admin.describeConfigs(List.of(resourceOf(topic))).all().get().values().stream()
                    .filter(Retention::hasLimit)
                    .flatMap(config -> Stream.ofNullable(config.get(TopicConfig.CLEANUP_POLICY_CONFIG)))
                    .filter(policy -> String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_DELETE))
                    .findAny();
        } catch (ExecutionException e) {
            // A broker hears of a new topic a little after the others. The sink asks again each second.
            if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                requireUnauthorized(e);
            }
            return Optional.empty();
        }
    }

    private static boolean hasLimit(Config config) {
        return Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
                .flatMap(name -> Stream.ofNullable(config.get(name)))
                .anyMatch(limit -> !"-1".equals(limit.value()));
    }

    private static void requireUnauthorized(ExecutionException failure) throws ExecutionException {
        if (!(failure.getCause() instanceof AuthorizationException)) {
            throw failure;
        }
    }

    private static ConfigResource resourceOf(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }
}
