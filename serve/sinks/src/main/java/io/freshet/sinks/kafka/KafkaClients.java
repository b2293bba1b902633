package io.freshet.sinks.kafka;

import io.freshet.catalog.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.TargetException.Kind;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The clients of one connection. One thread at a time uses them, and any may close them. */
final class KafkaClients {
    static final int MOST_RECORD_BYTES = 8 << 20;
    static final int BATCH_BYTES = 64 << 10;

    /**
     * A transaction may hold a whole view's difference, so it gets the longest of these that the brokers allow. A successor or a release
     * aborts one at once.
     */
    private static final List<Duration> TRANSACTION_TIMEOUTS = LongStream.of(600, 300, 120, 60, 30, 10)
            .mapToObj(Duration::ofSeconds)
            .toList();
    /** Time enough to abort an open transaction, which would hold the topic's consumers up. It is within a permit's grace. */
    private static final Duration GOODBYE = Duration.ofSeconds(2);

    /** Uses the clients. */
    @FunctionalInterface
    interface Work<T> {
        T run() throws ExecutionException, InterruptedException, TargetException;
    }

    private final SinkDef.Topic topic;
    private final ClusterConfig config;
    private final Duration patience;
    /** Held during each call, since a consumer may be closed only between them. */
    private final ReentrantLock inUse = new ReentrantLock();

    private final List<KafkaConsumer<byte[], byte[]>> consumers = new CopyOnWriteArrayList<>();

    private volatile @Nullable Admin admin;
    private volatile @Nullable Producer<byte[], byte[]> producer;
    private volatile boolean isClosed;

    KafkaClients(SinkDef.Topic topic, ClusterConfig config, Duration patience) {
        this.topic = topic;
        this.config = config;
        this.patience = patience;
    }

    TopicAdmin openAdmin() throws TargetException {
        Map<String, Object> settings = settings();
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) patience.toMillis());
        Admin opened = Admin.create(settings);
        admin = opened;
        return new TopicAdmin(opened, openReader(IsolationLevel.READ_COMMITTED), topic.name(), patience);
    }

    /** It connects only when it is first used. */
    TopicReader openReader(IsolationLevel isolation) throws TargetException {
        Map<String, Object> settings = settings();
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) patience.toMillis());
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        // A fetch that waits at a topic's end holds up the next read.
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 20);
        settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, MOST_RECORD_BYTES / 4);
        KafkaConsumer<byte[], byte[]> reader =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumers.add(reader);
        return new TopicReader(reader, patience);
    }

    Producer<byte[], byte[]> openProducer() throws TargetException {
        return openProducer(TRANSACTION_TIMEOUTS.getFirst());
    }

    private Producer<byte[], byte[]> openProducer(Duration transactionTimeout) throws TargetException {
        Map<String, Object> settings = settings();
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId());
        settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) transactionTimeout.toMillis());
        settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, patience.toMillis());
        settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, (int)
                patience.plusSeconds(1).toMillis());
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, MOST_RECORD_BYTES);
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MOST_RECORD_BYTES);
        settings.put(ProducerConfig.BATCH_SIZE_CONFIG, BATCH_BYTES);
        Producer<byte[], byte[]> opened =
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        producer = opened;
        return opened;
    }

    /** This fences every earlier producer of the topic, and ends its transaction. */
    Producer<byte[], byte[]> openFencingProducer() throws TargetException {
        for (Iterator<Duration> timeouts = TRANSACTION_TIMEOUTS.iterator(); ; ) {
            Producer<byte[], byte[]> opened = openProducer(timeouts.next());
            try {
                opened.initTransactions();
                return opened;
            } catch (KafkaException e) {
                Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
                if (cause instanceof TransactionalIdAuthorizationException) {
                    throw TargetException.refusal(
                            "the login needs the right Write on the transactional id " + transactionalId());
                }
                // The client gives a timeout that is too long no class of its own, unlike the errors that it expects.
                if (e instanceof ApiException || cause.getClass() != KafkaException.class || !timeouts.hasNext()) {
                    throw e;
                }
                opened.close(Duration.ZERO);
            }
        }
    }

    private String transactionalId() {
        return "freshet-" + topic.name();
    }

    <T> T use(Work<T> work) throws TargetException {
        inUse.lock();
        try {
            return work.run();
        } catch (ExecutionException | KafkaException e) {
            throw failure(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(e);
        } finally {
            inUse.unlock();
        }
    }

    void close() {
        isClosed = true;
        interrupt();
        inUse.lock();
        try {
            // The call may have opened another meanwhile.
            interrupt();
            consumers.forEach(open -> open.close(CloseOptions.timeout(Duration.ZERO)));
        } catch (KafkaException e) {
            // A client that fails to close is gone all the same.
        } finally {
            inUse.unlock();
        }
    }

    private void interrupt() {
        try {
            consumers.forEach(KafkaConsumer::wakeup);
            Optional.ofNullable(admin).ifPresent(open -> open.close(Duration.ZERO));
            Optional.ofNullable(producer).ifPresent(open -> open.close(GOODBYE));
        } catch (KafkaException e) {
            // The call then ends with its patience.
        }
    }

    private Map<String, Object> settings() throws TargetException {
        if (isClosed) {
            throw new TargetException(Kind.UNREACHABLE, "the connection has been closed");
        }
        Map<String, Object> settings = KafkaOptions.settings(topic, config);
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) patience.toMillis());
        return settings;
    }

    private TargetException failure(Throwable thrown) {
        Kind kind = switch (thrown) {
            case TimeoutException _ -> Kind.SILENT;
            case RetriableException _ -> Kind.UNREACHABLE;
            case ProducerFencedException _, InvalidProducerEpochException _ -> Kind.MOVED;
            default -> Kind.REFUSED;
        };
        Throwable cause = thrown.getCause();
        if (thrown instanceof SslAuthenticationException && cause != null) {
            return new TargetException(
                    kind,
                    "the SSL handshake failed, so check \"sslmode\" and \"sslrootcert\": "
                            + failure(cause).getMessage());
        }
        return kind == Kind.REFUSED && cause != null
                ? failure(cause)
                : new TargetException(
                        kind,
                        thrown.getClass().getSimpleName() + ": " + thrown.getMessage()
                                + (kind == Kind.SILENT && producer == null
                                        ? KafkaOptions.accessTo(topic).adviceOnSilence()
                                        : ""));
    }
}
