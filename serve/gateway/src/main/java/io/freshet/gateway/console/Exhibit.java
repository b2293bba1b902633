package io.freshet.gateway.console;

import io.freshet.runtime.net.Protocol;
import java.util.List;

/**
 * What a demo adds to the console. The demo keeps a link to each gateway, and sends this anew every second.
 *
 * @param figures what the demo's own clients measure
 * @param boards the user picks one
 */
public record Exhibit(String title, List<Figure> figures, List<Board> boards, List<Drill> drills) {
    public static final Protocol<Exhibit, Start> PROTOCOL = Protocol.of("exhibit", 1, Exhibit.class, Start.class);

    public record Figure(String label, String value) {}

    public record Board(String name, List<Panel> panels) {}

    /** A bar for each of a view's biggest sums of {@code valueColumn}, by {@code labelColumn}. */
    public record Panel(String title, String view, String labelColumn, String valueColumn) {}

    /**
     * A button that sets off a fault.
     *
     * @param failed whether its last run stopped early
     * @param notes what has happened in its present or last run
     */
    public record Drill(
            String name, String title, String description, boolean running, boolean failed, List<String> notes) {}

    /** An administrator has pressed a drill's button. */
    public record Start(String drill) {}
}
