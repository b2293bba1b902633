package io.freshet.mirror.benchmark;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.HdrHistogram.Recorder;

/** Pulls one subscription on a loop that stands for a gateway's, checks its number of rows, and times its updates. */
final class TimedSubscriber {
    private final Env loop;
    private final SyntheticView view;
    private final int key;
    private final Recorder delays;
    private Subscription subscription;
    private CountDownLatch connected;
    private Moment moment;
    private long rows;

    TimedSubscriber(Env loop, SyntheticView view, int key, Recorder delays) {
        this.loop = loop;
        this.view = view;
        this.key = key;
        this.delays = delays;
    }

    /** Subscribes or resumes, and counts the latch down at the first update. */
    void connect(Mirror mirror, CountDownLatch latch) {
        loop.execute(() -> {
            connected = latch;
            Duration interval = Duration.ofSeconds(key == 0 ? 0 : 1);
            Frontier after = moment == null ? null : moment.frontier();
            subscription = mirror.subscribe(
                    new SubscriptionRequest(view.definition, view.filter(key), after, Frontier.EMPTY, interval),
                    () -> loop.execute(this::pull));
        });
    }

    void disconnect() {
        loop.execute(() -> {
            subscription.close();
            subscription = null;
        });
    }

    private void pull() {
        for (Update update; subscription != null && (update = subscription.poll()) != null; ) {
            for (RowBatch batch : update.changes()) {
                for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                    rows += row.diff();
                }
            }
            Check.that(rows == view.rowsWith(key), "%s has %d rows", view.definition.name(), rows);
            moment = update.moment();
            if (connected != null) {
                connected.countDown();
                connected = null;
            } else if (key == 0 || !update.changes().isEmpty()) {
                delays.recordValue(loop.nanoTime() / 1000 - moment.tickMicros());
            }
        }
    }
}
