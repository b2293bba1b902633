package io.freshet.kafka.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Requests to chosen brokers, by the network layer of Kafka's clients. Their consumer hides which broker has answered, on which
 * connection, and which offsets have no record. It belongs to one thread, which an interrupt takes out of any wait.
 */
final class Wire implements AutoCloseable {
    private static final int MOST_IN_FLIGHT = 64;
    private static final int POLL_MILLIS = 20;
    private static final int TIMEOUT_MILLIS = (int) Brokers.REQUEST_PATIENCE.toMillis();

    /** A request, and what has become of it. */
    static final class Call {
        final Node node;

        private final AbstractRequest.Builder<?> request;
        private long connection = -1;
        private @Nullable AbstractResponse answer;
        private boolean isOver;

        private Call(Node node, AbstractRequest.Builder<?> request) {
            this.node = node;
            this.request = request;
        }

        boolean isOver() {
            return isOver;
        }

        /** Null unless the broker has answered. */
        @Nullable
        AbstractResponse answer() {
            return answer;
        }

        /** Calls to one broker with the same number here were answered by one process. */
        long connection() {
            return connection;
        }
    }

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final List<Call> unsent = new ArrayList<>();
    private final Map<Integer, Long> connections = new HashMap<>();
    private @Nullable KafkaException refusal;

    Wire(Brokers brokers) {
        Map<String, Object> settings = brokers.settings();
        settings.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, -1);
        settings.put(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG, MetadataRecoveryStrategy.NONE.name);
        AdminClientConfig config = new AdminClientConfig(settings);
        this.client = ClientUtils.createNetworkClient(
                config,
                List.of(),
                config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                metrics,
                "freshet",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                MOST_IN_FLIGHT,
                TIMEOUT_MILLIS,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** False for an error that may pass. It throws any other. */
    static boolean isFine(short errorCode) {
        Errors error = Errors.forCode(errorCode);
        if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
            throw error.exception();
        }
        return error == Errors.NONE;
    }

    Call send(Node node, AbstractRequest.Builder<?> request) {
        Call call = new Call(node, request);
        unsent.add(call);
        return call;
    }

    /** Each ends within the time that a connection and a request may take. */
    void await(Collection<Call> calls) {
        while (!calls.stream().allMatch(Call::isOver)) {
            poll(POLL_MILLIS);
        }
    }

    /** Waits for news, and throws if a broker refuses the login or the protocol. */
    void poll(long millis) {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptException("it has been closed");
        }
        boolean hasMoved = unsent.removeIf(this::dispatch);
        client.poll(hasMoved ? 0 : millis, Time.SYSTEM.milliseconds());
        if (refusal != null) {
            throw refusal;
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private boolean dispatch(Call call) {
        long now = Time.SYSTEM.milliseconds();
        if (client.connectionFailed(call.node)) {
            connections.merge(call.node.id(), 1L, Long::sum);
            refusal = refusal == null ? client.authenticationException(call.node) : refusal;
        }
        if (!client.ready(call.node, now)) {
            call.isOver = client.connectionFailed(call.node);
            return call.isOver;
        }
        call.connection = connections.getOrDefault(call.node.id(), 0L);
        client.send(
                client.newClientRequest(
                        call.node.idString(), call.request, now, true, TIMEOUT_MILLIS, heard -> end(call, heard)),
                now);
        return true;
    }

    private void end(Call call, ClientResponse heard) {
        call.isOver = true;
        call.answer = heard.responseBody();
        if (refusal == null) {
            refusal =
                    heard.authenticationException() != null ? heard.authenticationException() : heard.versionMismatch();
        }
    }
}
