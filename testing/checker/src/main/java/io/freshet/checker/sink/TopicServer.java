package io.freshet.checker.sink;

import io.freshet.checker.client.Context;
import io.freshet.servers.KafkaBroker;

/** A Kafka broker, whose topics have several partitions. */
final class TopicServer implements TargetServer {
    static final int PARTITIONS = 3;

    private final KafkaBroker broker = KafkaBroker.start("num.partitions=" + PARTITIONS);

    @Override
    public String destinationOf(Sink sink) {
        return "KAFKA (brokers '%s', topic '%s', key (%s))"
                .formatted(broker.address(), sink.name(), String.join(", ", sink.key()));
    }

    @Override
    public TargetReader readerOf(Sink sink, Context context) {
        return new TopicReader(sink, context, broker.address());
    }

    @Override
    public void crash() {
        broker.kill();
    }

    @Override
    public void startAgain() {
        broker.startAgain();
    }

    @Override
    public void close() {
        broker.close();
    }
}
