package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.status.Admin;
import io.freshet.runtime.admin.AdminClient;
import io.freshet.runtime.admin.Ailment;
import io.freshet.runtime.admin.Exits;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fault",
        description = "Inject a fault into a cluster that was started with --allow-faults.",
        subcommands = {
            FaultCommand.Lag.class,
            FaultCommand.Isolate.class,
            FaultCommand.Heal.class,
            FaultCommand.Freeze.class,
            FaultCommand.Kill.class,
            FaultCommand.Pause.class,
            FaultCommand.SlowDisk.class,
            FaultCommand.SlowCpu.class,
            FaultCommand.LosePackets.class
        })
final class FaultCommand {
    private FaultCommand() {}

    abstract static class Fault extends ClusterCommand {
        /** Returns what to tell the user. */
        abstract String inject(AdminClient admin) throws IOException;

        @Override
        final void run() throws IOException {
            ClusterConfig config = cluster().config();
            require(config.allowFaults(), "faults are off: start the cluster with --allow-faults");
            try (Admin admin = new Admin(config)) {
                out().println(inject(admin.client()));
            }
        }
    }

    @Command(name = "lag", description = "Make a replica go on receiving, but replay late.")
    static final class Lag extends Fault {
        private static final int MAX_SECONDS = 86_400;

        @Parameters(index = "0", paramLabel = "NODE", description = "A replica.")
        private String node;

        @Parameters(index = "1", paramLabel = "SECONDS", description = "How late, such as 30 or 0.05. 0 ends it.")
        private double seconds;

        @Override
        String inject(AdminClient admin) throws IOException {
            require(seconds >= 0 && seconds <= MAX_SECONDS, "the lag must be from 0 to " + MAX_SECONDS + " seconds");
            admin.lag(node, Duration.ofMillis(Math.round(seconds * 1000)));
            return node + (seconds == 0 ? " replays at once." : " replays " + seconds + " s late.");
        }
    }

    @Command(name = "isolate", description = "Let the named nodes reach each other and no other node.")
    static final class Isolate extends Fault {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes on one side of the cut.")
        private List<String> nodes;

        @Override
        String inject(AdminClient admin) throws IOException {
            admin.isolate(nodes);
            return "Cut off: " + String.join(", ", nodes);
        }
    }

    @Command(name = "freeze", description = "Make a worker stop when it next has a finished delta in hand.")
    static final class Freeze extends Fault {
        @Parameters(paramLabel = "NODE", description = "The first of a view's workers, which sends its deltas.")
        private String node;

        @Override
        String inject(AdminClient admin) throws IOException {
            admin.freeze(node, 0);
            return node + " will stop before it sends its next delta. SIGCONT wakes it.";
        }
    }

    @Command(name = "kill", description = "Make nodes end at once, wherever they run. Their agents start them again.")
    static final class Kill extends Fault {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes.")
        private List<String> nodes;

        @Option(
                names = "--seconds",
                paramLabel = "N",
                description = "How long they stay down. The default is ${DEFAULT-VALUE}.")
        private int seconds = 5;

        @Override
        String inject(AdminClient admin) throws IOException {
            require(
                    seconds >= 0 && seconds <= Exits.MAX_SECONDS_DOWN,
                    "--seconds must be from 0 to " + Exits.MAX_SECONDS_DOWN);
            admin.crash(nodes, seconds);
            return "Killed: " + String.join(", ", nodes);
        }
    }

    @Command(name = "pause", description = "Make nodes fall silent for a while, wherever they run.")
    static final class Pause extends Fault {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes.")
        private List<String> nodes;

        @Option(names = "--seconds", paramLabel = "N", description = "For how long. The default is ${DEFAULT-VALUE}.")
        private int seconds = 5;

        @Override
        String inject(AdminClient admin) throws IOException {
            require(seconds > 0, "--seconds must be at least 1");
            admin.pause(nodes, seconds, false);
            return "Paused for " + seconds + " s: " + String.join(", ", nodes);
        }
    }

    abstract static class Sickening extends Fault {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes.")
        private List<String> nodes;

        final String sicken(AdminClient admin, Ailment ailment, String option, int amount) throws IOException {
            require(amount >= 1 && amount <= ailment.most(), option + " must be from 1 to " + ailment.most());
            admin.sicken(nodes, ailment, amount);
            return "Sick until freshet fault heal: " + String.join(", ", nodes);
        }
    }

    @Command(name = "slow-disk", description = "Make nodes' disks slow to sync.")
    static final class SlowDisk extends Sickening {
        @Option(
                names = "--ms",
                paramLabel = "N",
                description = "How much longer each sync takes. The default is ${DEFAULT-VALUE}.")
        private int amount = 500;

        @Override
        String inject(AdminClient admin) throws IOException {
            return sicken(admin, Ailment.SLOW_DISK, "--ms", amount);
        }
    }

    @Command(name = "slow-cpu", description = "Let nodes run for only a part of the time.")
    static final class SlowCpu extends Sickening {
        @Option(
                names = "--percent",
                paramLabel = "N",
                description = "The part that they keep. The default is ${DEFAULT-VALUE}.")
        private int amount = 10;

        @Override
        String inject(AdminClient admin) throws IOException {
            return sicken(admin, Ailment.SLOW_CPU, "--percent", amount);
        }
    }

    @Command(name = "lose-packets", description = "Make the links of nodes lose packets.")
    static final class LosePackets extends Sickening {
        @Option(
                names = "--percent",
                paramLabel = "N",
                description = "How many are lost, each way. The default is ${DEFAULT-VALUE}.")
        private int amount = 5;

        @Override
        String inject(AdminClient admin) throws IOException {
            return sicken(admin, Ailment.PACKET_LOSS, "--percent", amount);
        }
    }

    @Command(name = "heal", description = "End every isolation, slow disk, slow CPU and loss of packets.")
    static final class Heal extends Fault {
        @Override
        String inject(AdminClient admin) throws IOException {
            admin.heal();
            return "The nodes can reach each other, and none is sick.";
        }
    }
}
