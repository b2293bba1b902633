package io.freshet.cli.demo;

import io.freshet.bench.Demo;
import io.freshet.bench.measure.Tick;
import io.freshet.gateway.console.Exhibit;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Shows a running demo in the terminal, and in the console of every gateway. */
public final class Show {
    /** The invitation is printed again this often, so that it is always on the screen. */
    private static final int LINES_PER_SCREEN = 15;

    private static final int REGIONS = 24;
    private static final List<Exhibit.Board> BOARDS =
            IntStream.rangeClosed(1, REGIONS).mapToObj(Show::board).toList();

    private final Demo demo;
    private final Env env;
    private final PrintWriter out;
    private final List<Drill> drills = Drill.all();
    private final Map<String, Link<Exhibit>> gateways = new HashMap<>();

    /** @param env a tool's loop, which holds the links */
    public Show(Demo demo, Env env, PrintWriter out) {
        this.demo = demo;
        this.env = env;
        this.out = out;
    }

    /** Returns only by throwing. The invitation tells the user how to connect. */
    public void run(String invitation) {
        for (long line = 0; ; line++) {
            if (line % LINES_PER_SCREEN == 0) {
                out.println(invitation);
            }
            Tick tick = demo.nextSecond();
            out.println(tick.line());
            env.execute(() -> send(exhibit(tick)));
        }
    }

    /** The panels read different sources, so each failure stalls some and spares others. */
    private static Exhibit.Board board(int number) {
        String region = String.format(Locale.ROOT, "r%02d", number);
        return new Exhibit.Board(
                "Region " + region,
                List.of(
                        new Exhibit.Panel("Late shipments, by carrier", "late_by_carrier_" + region, "name", "late"),
                        new Exhibit.Panel("Kilograms on the way", "depot_backlog_" + region, "status", "kg"),
                        new Exhibit.Panel("Idle trucks, by depot", "idle_trucks_" + region, "depot_id", "trucks"),
                        new Exhibit.Panel("Orders", "order_funnel_" + region, "status", "orders")));
    }

    private Exhibit exhibit(Tick tick) {
        return new Exhibit(
                "Lumen Freight: a dispatcher's board",
                List.of(
                        figure("dispatchers", "%,d", demo.dispatchers()),
                        figure("longest wait for a commit", "%,d ms", Math.round(tick.worstMs())),
                        figure("phantom rows seen", "%,d", demo.phantoms())),
                BOARDS,
                drills.stream().map(Drill::describe).toList());
    }

    private static Exhibit.Figure figure(String label, String format, long value) {
        return new Exhibit.Figure(label, String.format(Locale.ROOT, format, value));
    }

    private void send(Exhibit exhibit) {
        gateways.values().removeIf(link -> !link.isOpen());
        for (String gateway : env.config().names(Role.GATEWAY)) {
            Link<Exhibit> link = gateways.computeIfAbsent(
                    gateway, _ -> env.network().connect(gateway, Exhibit.PROTOCOL, this::start));
            if (link.isWritable()) {
                link.send(exhibit);
            }
        }
    }

    private void start(Exhibit.Start order) {
        drills.stream().filter(drill -> drill.name().equals(order.drill())).forEach(drill -> drill.start(demo, out));
    }
}
