package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Subscribers of a busy view that stop reading for a while. Once they read again, their sums must come right. */
public final class Sleepers extends Errand {
    private static final int COUNT = 4;
    private static final int SLEEP_SECONDS = 40;

    public Sleepers(Context context) {
        super(context, "sleepers", Duration.ofSeconds(10));
    }

    @Override
    void takeTurn() {
        stop();
        View view = View.GRID.renamed(uniqueName("grid"));
        persistIn("CREATE MATERIALIZED VIEW IF NOT EXISTS " + view.name() + " AS " + view.query());
        List<Subscriber> sleepers = IntStream.range(0, COUNT)
                .mapToObj(home -> new Subscriber(
                        context,
                        view,
                        home < COUNT / 2 ? Subscriber.Route.COPY : Subscriber.Route.HTTP,
                        Subscriber.Style.SLEEPER,
                        home))
                .toList();
        sleepers.forEach(Client::start);
        Pause.seconds(SLEEP_SECONDS);
        Frontier acknowledged = context.judge().acknowledged();
        reachedMidway();
        for (Subscriber sleeper : sleepers) {
            sleeper.wake();
            while (!sleeper.hasReached(acknowledged)) {
                Pause.millis(50);
            }
            sleeper.stop();
            sleeper.await(Duration.ofSeconds(5));
        }
        persistIn("DROP MATERIALIZED VIEW IF EXISTS " + view.name());
    }
}
