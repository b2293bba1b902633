package io.freshet.mirror.delivery;

import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.follow.Past;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Past steps that one subscriber is sent one by one. They are kept while its mailbox is full, so that they are recalled only once. */
final class Replay {
    private static final int STEPS_A_TURN = 32;

    private final Env env;
    private final Subscriber subscriber;
    private final Deque<Past.Step> steps;

    Replay(Env env, Subscriber subscriber, List<Past.Step> steps) {
        this.env = env;
        this.subscriber = subscriber;
        this.steps = new ArrayDeque<>(steps);
    }

    /** Sends some, and returns whether that was all. If not, the subscriber will be started again. */
    boolean sendSome() {
        for (int sent = 0; !steps.isEmpty(); sent++) {
            Past.Step step = steps.getFirst();
            if (sent == STEPS_A_TURN) {
                env.schedule(Duration.ZERO, subscriber::start);
                return false;
            }
            CompletableFuture<List<RowBatch>> rows =
                    new Query(subscriber.filter(), step.changes(), Changes.NONE).run(env, () -> !subscriber.isClosed());
            if (rows.state() == Future.State.SUCCESS && rows.resultNow().isEmpty()) {
                subscriber.skipTo(step.moment());
            } else if (!subscriber.sendWhenComputed(
                    new Mailbox.Entry(rows.thenApply(passed -> new Update(step.moment(), passed)), 0), step.moment())) {
                return false;
            }
            steps.removeFirst();
        }
        return true;
    }
}
