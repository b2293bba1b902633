package io.freshet.checker.client;

import io.freshet.bench.wire.Loops;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The standing clients of what release 0.4.1 lacks, and the servers that some of them need. */
public final class Features implements AutoCloseable {
    /** Stands for all followed sources, among those whose views may stall. */
    public static final String FOLLOWED = "followed";

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** What needs a server of its own. */
    public enum Extra {
        KAFKA,
        MYSQL,
        ISSUER,
        BUCKET
    }

    private final Set<Extra> extras;
    private final @Nullable Issuer issuer;
    private final Loops loops = new Loops("pipelines", 1);
    private final List<Followed> followed = new ArrayList<>();
    private final List<Tally> tallies = new ArrayList<>();
    private final List<Client> writers = new ArrayList<>();
    private final List<Client> watchers = new ArrayList<>();

    public Features(Set<Extra> extras) throws IOException {
        this.extras = extras;
        this.issuer = has(Extra.ISSUER) ? new Issuer() : null;
    }

    public boolean has(Extra extra) {
        return extras.contains(extra);
    }

    public boolean followsAny() {
        return !followed.isEmpty();
    }

    public List<String> upOptions() {
        return issuer == null ? List.of() : issuer.upOptions();
    }

    public List<Tally> tallies() {
        return tallies;
    }

    /** Starts the servers, and makes the tables, the views and the clients. */
    public void prepare(Context context, SplittableRandom random) throws SQLException {
        if (has(Extra.KAFKA)) {
            followed.add(new FollowedKafka(context));
        }
        if (has(Extra.MYSQL)) {
            followed.add(new FollowedMysql(context));
        }
        define(context);
        tallies.add(new Pings(context));
        for (Followed each : followed) {
            tallies.add(each);
            writers.add(each.new Courier());
            context.meter().watch(each);
        }
        tallies.forEach(tally -> watchers.addAll(tally.subscribers()));
        for (String source : View.SOURCES) {
            writers.add(new Pipeliner(context, source, writers.size(), loops, random.split()));
        }
        watchers.addAll(new Steps(context).subscribers());
        watchers.add(new Subscriber(context, Board.PAGE, Subscriber.Route.COPY, Subscriber.Style.RESIDENT, 0));
        watchers.add(new Subscriber(context, Board.PAGE, Subscriber.Route.CURSOR, Subscriber.Style.GUEST, 1));
        watchers.add(new Board(context, 0, null));
        watchers.add(new Board(context, 1, issuer));
        watchers.add(new Board(context, 2, issuer));
    }

    private void define(Context context) throws SQLException {
        List<String> statements = new ArrayList<>(Pings.DEFINITIONS);
        statements.addAll(Board.DEFINITIONS);
        statements.add("CREATE TABLE " + Followed.MARKS + " (source text PRIMARY KEY, round bigint)");
        for (Followed each : followed) {
            statements.addAll(each.definitions());
            statements.add("TABLE " + each.view().name());
        }
        try (Connection connection = context.gateways().pick(0).connect(PATIENCE);
                Statement sql = connection.createStatement()) {
            for (String statement : statements) {
                sql.execute(statement);
            }
        }
    }

    public void start() {
        watchers.forEach(Client::start);
        writers.forEach(Client::start);
    }

    public void restartServers(int seconds) {
        followed.forEach(Followed::crash);
        Pause.seconds(seconds);
        followed.forEach(Followed::startAgain);
    }

    public void stopWriting() {
        Crowd.stop(writers);
    }

    public boolean hasAllArrived() {
        return followed.stream().allMatch(Followed::hasAllArrived);
    }

    public void stopWatching() {
        Crowd.stop(watchers);
    }

    @Override
    public void close() {
        followed.forEach(Followed::close);
        loops.close();
        if (issuer != null) {
            issuer.close();
        }
    }
}
