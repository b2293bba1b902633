package io.freshet.store.publish;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Publishing;
import org.jspecify.annotations.Nullable;

/** A publisher's conversation with one shard: the lease or fork that it has there, and which answers and reports still count. */
final class ShardLink {
    private static final int RENEW_AFTER_TICKS = 40;

    private final LeaderLink<Publishing.Request, Publishing.Reply> link;
    private @Nullable Tenure tenure;
    private boolean reported;
    private boolean asking;
    private long nextId;

    /** Answers to commands before this one belong to an earlier lease. */
    private long firstAwaitedId;

    private int quietTicks;

    ShardLink(LeaderLink<Publishing.Request, Publishing.Reply> link) {
        this.link = link;
    }

    @Nullable
    Tenure tenure() {
        return tenure;
    }

    boolean isResponsive() {
        return link.isResponsive();
    }

    boolean isWritable() {
        return link.isWritable();
    }

    /** Whether the last report can be acted on. */
    boolean isInformed() {
        return reported && !asking;
    }

    boolean awaits(long answer) {
        return answer >= firstAwaitedId;
    }

    void tick() {
        if (++quietTicks > RENEW_AFTER_TICKS && tenure != null && tenure.isIdle()) {
            tenure.queueRenewal();
        }
    }

    void onConnected(long[] views) {
        awaitReport();
        link.send(new Publishing.Watch(views));
        if (tenure != null) {
            tenure.rewind();
        }
    }

    void onReport() {
        reported = true;
    }

    /** What was reported before an answer is out of date, and acting on it would claim the same views again. */
    void awaitReport() {
        asking = false;
        reported = false;
    }

    /** Asks for a lease or a fork, in place of any that it has. */
    void ask(Command request) {
        forget();
        asking = true;
        submit(request);
    }

    void begin(Tenure granted) {
        awaitReport();
        tenure = granted;
    }

    void release() {
        if (tenure != null) {
            submit(new Command.Release(tenure.token()));
        }
        forget();
    }

    /** It no longer has or awaits a lease or a fork. */
    void forget() {
        tenure = null;
        asking = false;
        firstAwaitedId = nextId;
    }

    /** Sends what the tenure has queued, as far as there is room. */
    void flush(Runnable beforeEachPiece) {
        while (tenure != null && link.isWritable()) {
            Command command = tenure.nextToSend();
            if (command == null) {
                break;
            }
            if (command instanceof Command.Apply) {
                beforeEachPiece.run();
            }
            submit(command);
        }
    }

    /** Sends what is not logged, unless the leader is silent. */
    void tell(Publishing.Request news) {
        if (link.isResponsive()) {
            link.send(news);
        }
    }

    void close() {
        release();
        link.close();
    }

    private void submit(Command command) {
        quietTicks = 0;
        link.send(new Publishing.Submit(nextId++, command));
    }
}
