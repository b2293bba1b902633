package io.freshet.source.voter;

import io.freshet.consensus.client.Permit;
import io.freshet.consensus.client.WriterLink;
import io.freshet.consensus.write.Stamp;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.wire.WriterProtocol;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Has a primary of its own commit made-up requests, on a table of its own. It shares nothing with the node's voter but code, which is
 * then loaded, linked and compiled. It is that primary's only writer.
 */
final class Rehearsal implements WriterLink<WriterProtocol.Reply> {
    private static final int REQUESTS_PER_ROUND = 40;
    private static final Duration REST = Duration.ofMillis(4);

    private final Env env;
    private final long transactions;
    private final Consumer<WriterProtocol.Reply> onEnd;
    private final RehearsedRequests requests = new RehearsedRequests();
    private final Link.Listener<WriterProtocol.Request> session;
    private long answered;

    /**
     * Begins on a loop that has no other work.
     *
     * @param onEnd gets the last answer
     */
    static void start(Env env, long transactions, Consumer<WriterProtocol.Reply> onEnd) {
        new Rehearsal(env, transactions, onEnd).sendRound();
    }

    private Rehearsal(Env env, long transactions, Consumer<WriterProtocol.Reply> onEnd) {
        this.env = env;
        this.transactions = transactions;
        this.onEnd = onEnd;
        Voter voter = new Voter(env, machine -> new LoneGroup<>(env, machine));
        voter.onLeadershipGained(1);
        this.session = voter.primary().acceptWriter(this);
    }

    private void sendRound() {
        for (int i = 0; i < REQUESTS_PER_ROUND; i++) {
            session.onMessage(requests.next(answered));
        }
    }

    @Override
    public void send(WriterProtocol.Reply reply) {
        var _ = WriterProtocol.PROTOCOL.replies().encode(reply);
        if (++answered % REQUESTS_PER_ROUND == 0) {
            env.schedule(REST, requests.transactions() < transactions ? this::sendRound : () -> onEnd.accept(reply));
        }
    }

    @Override
    public long writer() {
        return 1;
    }

    @Override
    public Permit admit(Stamp stamp, Runnable retry) {
        return Permit.GRANTED;
    }

    @Override
    public void tellReached(long reign, long index, long life) {}

    @Override
    public String peer() {
        return env.self().name();
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
}
