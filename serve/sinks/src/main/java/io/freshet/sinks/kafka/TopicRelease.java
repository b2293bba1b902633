package io.freshet.sinks.kafka;

import io.freshet.catalog.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.TargetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/** Ends a sink's hold on its topic. The pieces of an unfinished load are records like any other, and stay. */
public final class TopicRelease {
    private TopicRelease() {}

    public static void run(SinkDef.Topic topic, Holder released, ClusterConfig config, Duration patience)
            throws TargetException {
        KafkaClients clients = new KafkaClients(topic, config, patience);
        try {
            var _ = clients.use(() -> {
                run(clients, topic.name(), released);
                return true;
            });
        } finally {
            clients.close();
        }
    }

    private static void run(KafkaClients clients, String topic, Holder released)
            throws ExecutionException, InterruptedException, TargetException {
        TopicAdmin admin = clients.openAdmin();
        if (isSuperseded(released, admin.readProgress(false))) {
            return;
        }
        Producer<byte[], byte[]> producer = clients.openFencingProducer();
        if (!admin.hasProgressTopic()) {
            return;
        }
        admin.abortHanging(producer, List.of(admin.progress()));
        TopicProgress last = admin.readProgress(true);
        if (!isSuperseded(released, last)) {
            TopicProgress progress =
                    last == null ? TopicProgress.none(released.over(null)) : last.heldBy(released.over(last.holder()));
            new TopicWriter(
                            producer,
                            topic,
                            admin.ends(List.of(admin.progress())),
                            progress,
                            () -> true,
                            clients.openReader(IsolationLevel.READ_UNCOMMITTED)::hasAny)
                    .commit(progress);
        }
    }

    private static boolean isSuperseded(Holder released, @Nullable TopicProgress last) {
        return last != null && !released.outranks(last.holder());
    }
}
