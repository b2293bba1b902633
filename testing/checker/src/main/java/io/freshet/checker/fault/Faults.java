package io.freshet.checker.fault;

import io.freshet.checker.client.Alterer;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.Replacer;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.NodeFault.During;
import io.freshet.checker.trial.Trials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Every fault, by name. A blow to a node is named like {@code pause:store-leader} or {@code kill:worker@fill}. */
public final class Faults {
    private static final SequencedMap<String, Entry> ALL = catalogue();

    /** These are not drawn by the clock, nor is any with a slash. */
    private static final Set<String> UNTIMETABLED =
            Set.of("behind-log", "restore-stores", "rolling-restart", "backup", "restore-cluster", "upgrade");

    private record Entry(Fault fault, int seconds) {}

    private Faults() {}

    public static Fault named(String name) {
        return Objects.requireNonNull(ALL.get(name), name).fault();
    }

    /** How long a fault and its repair are given when faults are played by the clock. */
    public static Duration timeFor(String name) {
        return Duration.ofSeconds(Objects.requireNonNull(ALL.get(name), name).seconds());
    }

    /** The names that match a pattern, in which {@code *} stands for one word. */
    public static List<String> matching(String pattern) {
        List<String> names = ALL.keySet().stream().filter(matcher(pattern)).toList();
        if (names.isEmpty()) {
            throw new IllegalArgumentException("no fault is named " + pattern + "; see --list");
        }
        return names;
    }

    public static List<String> names() {
        return List.copyOf(ALL.keySet());
    }

    /** Those that several machines can play by a timetable. */
    public static List<String> byClock() {
        return names().stream()
                .filter(name -> !UNTIMETABLED.contains(name)
                        && !name.contains("/")
                        && !name.endsWith("@compaction")
                        && !name.endsWith("@streamed-step")
                        && !name.endsWith("@open-transactions"))
                .toList();
    }

    /** All but those that need an option which the run lacks. Upgrades end once one of the faults played has raised the version. */
    public static List<String> inTurn(Stage.Setting setting, Status status, List<String> played) throws IOException {
        List<String> names = new ArrayList<>(names());
        if (setting.hasLumen()) {
            names.removeAll(Trials.all().keySet());
        }
        if (setting.sinks().isEmpty()) {
            names.removeAll(matching("sinks/*"));
        }
        if (!setting.features().has(Features.Extra.BUCKET)) {
            names.removeAll(matching("bucket/*"));
        }
        if (!setting.features().followsAny()) {
            names.removeAll(matching("followed/*"));
        }
        if (status.voters() < Growth.VOTERS) {
            names.removeAll(matching("two-of-five/*"));
        }
        // Each can happen once, and leaves a bigger cluster than was asked for.
        names.removeAll(matching("grow/*"));
        if (setting.nextRelease() == null
                || played.stream().anyMatch(matcher("upgrade/whole").or(matcher("upgrade/*-at-raise")))) {
            names.removeAll(matching("upgrade/*"));
        }
        if (setting.nextRelease() != null || !setting.cluster().isOfEarlierRelease()) {
            names.remove("upgrade");
        }
        if (setting.cluster().retention().compareTo(Duration.ofMinutes(1)) > 0) {
            names.remove("behind-log");
        }
        return names;
    }

    /** Draws a kind first, since there are hundreds of blows: a plain one, one in the middle of something, a script, or one of a family. */
    public static String draw(List<String> among, SplittableRandom random) {
        List<List<String>> kinds = Stream.of("*:*", "*:*", "*:*", "*:*@*", "*:*@*", "*", "*/*", "*/*")
                .map(kind -> among.stream().filter(matcher(kind)).toList())
                .filter(kind -> !kind.isEmpty())
                .toList();
        List<String> names = kinds.get(random.nextInt(kinds.size()));
        return names.get(random.nextInt(names.size()));
    }

    private static Predicate<String> matcher(String pattern) {
        return Pattern.compile(Pattern.quote(pattern).replace("*", "\\E[a-z-]*\\Q"))
                .asMatchPredicate();
    }

    static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static SequencedMap<String, Entry> catalogue() {
        SequencedMap<String, Entry> all = new LinkedHashMap<>();
        all.put("calm", new Entry(_ -> Scripts.calm(), 18));
        for (During during : During.values()) {
            addBlows(during, all);
        }
        all.put("lag-one", new Entry(Scripts::lagOne, 22));
        all.put("lag-all", new Entry(Scripts::lagAll, 60));
        all.put("zombie", new Entry(Scripts::zombie, 60));
        all.put("partition", new Entry(Scripts::partition, 35));
        all.put("three-failures", new Entry(Scripts::threeFailures, 75));
        all.put("pause-all", new Entry(Scripts::pauseAll, 35));
        all.put("kill-all", new Entry(Scripts::killAll, 75));
        all.put("source-amnesia", new Entry(stage -> Scripts.amnesia(stage, Target.SOURCE_LEADER), 35));
        all.put("controller-amnesia", new Entry(stage -> Scripts.amnesia(stage, Target.CONTROLLER_LEADER), 35));
        all.put("store-amnesia", new Entry(stage -> Scripts.amnesia(stage, Target.STORE_LEADER), 35));
        all.put("controller-outage", new Entry(Scripts::controllerOutage, 70));
        all.put("pause-workers", new Entry(Scripts::pauseWorkers, 60));
        all.put("behind-log", new Entry(Scripts::behindLog, 120));
        for (Target example : List.of(Target.SOURCE_LEADER, Target.CONTROLLER_LEADER, Target.WORKER)) {
            String machine = "-machine/" + nameOf(example);
            all.put("kill" + machine, new Entry(stage -> Scripts.loseMachine(stage, example, false), 50));
            all.put("pause" + machine, new Entry(stage -> Scripts.loseMachine(stage, example, true), 30));
        }
        for (Sickness sickness : Sickness.values()) {
            for (Target target : Target.values()) {
                all.put(
                        nameOf(sickness) + "/" + nameOf(target),
                        new Entry(stage -> sickness.play(stage, target), Sickness.SECONDS + 20));
            }
        }
        all.put("replace-view", new Entry(stage -> Scripts.change(stage, Replacer::new), 35));
        all.put(
                "alter-table",
                new Entry(stage -> Scripts.change(stage, clients -> new Alterer(clients, "shipments")), 30));
        for (Membership.Kind kind : Membership.Kind.values()) {
            all.put("resize/" + nameOf(kind), new Entry(stage -> Membership.resize(stage, kind), 0));
        }
        all.put("rolling-restart", new Entry(Membership::rollingRestart, 0));
        all.put("upgrade", new Entry(Upgrade::play, 0));
        for (RollingUpgrade step : RollingUpgrade.values()) {
            all.put("upgrade/" + nameOf(step), new Entry(step, 0));
        }
        all.put("backup", new Entry(Restores::backUp, 0));
        all.put("restore-cluster", new Entry(Restores::cluster, 0));
        all.put("bucket/restore-cluster", new Entry(Restores::fromBucket, 0));
        all.put("followed/restart-servers", new Entry(Scripts::restartFollowed, 0));
        all.put("grow/source", new Entry(Growth::addSource, 0));
        all.put("grow/voters", new Entry(Growth::addVoters, 0));
        all.put("two-of-five/kill", new Entry(stage -> Growth.loseTwo(stage, false), 0));
        all.put("two-of-five/pause", new Entry(stage -> Growth.loseTwo(stage, true), 0));
        all.put("replace-voter", new Entry(Scripts::replaceVoter, 35));
        all.put("restore-stores", new Entry(Restores::stores, 90));
        all.put("stuck-subscribers", new Entry(Scripts::stuckSubscribers, 60));
        all.put("huge-transaction", new Entry(Scripts::hugeTransaction, 90));
        all.put("open-transactions/alone", new Entry(stage -> OpenTransactions.alone(stage, false), 0));
        all.put("open-transactions/with-ddl", new Entry(stage -> OpenTransactions.alone(stage, true), 0));
        for (SinkFault fault : SinkFault.values()) {
            all.put("sinks/" + nameOf(fault), new Entry(fault, 0));
        }
        Trials.all().forEach((name, trial) -> all.put(name, new Entry(trial, 0)));
        return all;
    }

    private static void addBlows(During during, Map<String, Entry> all) {
        String suffix = during == During.NOTHING ? "" : "@" + nameOf(during);
        for (Blow blow : Blow.values()) {
            for (Target target : Target.values()) {
                if (target.hasFiles() || !(blow.damagesFiles() || during.isAmbush())) {
                    NodeFault fault = new NodeFault(blow, target, during);
                    all.put(nameOf(blow) + ":" + nameOf(target) + suffix, new Entry(fault, fault.seconds()));
                }
            }
        }
    }
}
