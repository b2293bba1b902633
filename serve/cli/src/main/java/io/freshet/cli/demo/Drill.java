package io.freshet.cli.demo;

import io.freshet.bench.Demo;
import io.freshet.bench.scenario.Scenario;
import io.freshet.bench.scenario.Stage;
import io.freshet.gateway.console.Exhibit;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/** One of Lumen's failures, behind a button. */
final class Drill {
    private final Scenario scenario;
    private final String title;
    private final String description;
    private final AtomicBoolean running = new AtomicBoolean();
    private final List<String> notes = new CopyOnWriteArrayList<>();
    private volatile boolean failed;

    private Drill(Scenario scenario, String title, String description) {
        this.scenario = scenario;
        this.title = title;
        this.description = description;
    }

    static List<Drill> all() {
        return List.of(
                new Drill(
                        Scenario.PARTITION,
                        "Cut off carriers",
                        "It goes on committing for 20 s, unseen. Views over it stand still at a real moment."
                                + " The others don't notice."),
                new Drill(
                        Scenario.BULK_LOAD,
                        "Bulk-load shipments",
                        "One replica falls 30 s behind, and workers move to the other. After 20 s both do, and views"
                                + " wait."),
                new Drill(
                        Scenario.ZOMBIE,
                        "Freeze a worker",
                        "It stops with a delta in hand, and a standby takes its lease. When it wakes 40 s later, its"
                                + " delta is refused."));
    }

    String name() {
        return scenario.toString();
    }

    Exhibit.Drill describe() {
        return new Exhibit.Drill(name(), title, description, running.get(), failed, List.copyOf(notes));
    }

    /** Plays it in the background, unless it is being played. */
    void start(Demo demo, PrintWriter out) {
        if (running.compareAndSet(false, true)) {
            failed = false;
            notes.clear();
            notes.add("a few calm seconds first");
            Thread.ofPlatform().daemon().name(name()).start(() -> play(demo, out));
        }
    }

    private void play(Demo demo, PrintWriter out) {
        try {
            demo.play(scenario, new Stage.Notes() {
                @Override
                public void note(String event) {
                    tell(event, out);
                }

                @Override
                public void doubt(String why) {
                    failed = true;
                    tell(why, out);
                }
            });
            if (demo.phantoms() > 0) {
                failed = true;
            }
            tell("over, with " + demo.phantoms() + " phantom rows", out);
        } catch (SQLException | IOException | RuntimeException e) {
            failed = true;
            tell("stopped early: " + e.getMessage(), out);
        } finally {
            running.set(false);
        }
    }

    private void tell(String note, PrintWriter out) {
        notes.add(note);
        out.println("** " + name() + ": " + note);
    }
}
