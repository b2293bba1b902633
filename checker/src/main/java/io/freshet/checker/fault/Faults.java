package io.freshet.checker.fault;

import io.freshet.checker.fault.NodeFault.During;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/** Every fault, by name. A blow to a node is named like {@code pause:store-leader} or {@code kill:worker@fill}. */
public final class Faults {
    private static final SequencedMap<String, Fault> ALL = catalogue();

    private Faults() {}

    public static Fault named(String name) {
        return Objects.requireNonNull(ALL.get(name), name);
    }

    /** The names that match a pattern, in which {@code *} stands for one word. */
    public static List<String> matching(String pattern) {
        Pattern regex = Pattern.compile(Pattern.quote(pattern).replace("*", "\\E[a-z-]*\\Q"));
        List<String> names =
                ALL.keySet().stream().filter(regex.asMatchPredicate()).toList();
        if (names.isEmpty()) {
            throw new IllegalArgumentException("no fault is named " + pattern + "; see --list");
        }
        return names;
    }

    public static List<String> names() {
        return List.copyOf(ALL.keySet());
    }

    /** Draws a plain blow half the time, and otherwise a blow in the middle of something, or a script. */
    public static String draw(SplittableRandom random) {
        List<String> kinds = List.of("*:*", "*:*", "*:*", "*:*@*", "*:*@*", "*");
        List<String> names = matching(kinds.get(random.nextInt(kinds.size())));
        return names.get(random.nextInt(names.size()));
    }

    static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static SequencedMap<String, Fault> catalogue() {
        SequencedMap<String, Fault> all = new LinkedHashMap<>();
        all.put("calm", _ -> Scripts.calm());
        for (During during : During.values()) {
            addBlows(during, all);
        }
        all.put("lag-one", Scripts::lagOne);
        all.put("lag-all", Scripts::lagAll);
        all.put("zombie", Scripts::zombie);
        all.put("partition", Scripts::partition);
        all.put("three-failures", Scripts::threeFailures);
        all.put("pause-all", Scripts::pauseAll);
        all.put("kill-all", Scripts::killAll);
        all.put("source-amnesia", stage -> Scripts.amnesia(stage, Target.SOURCE_LEADER));
        all.put("controller-amnesia", stage -> Scripts.amnesia(stage, Target.CONTROLLER_LEADER));
        all.put("store-amnesia", stage -> Scripts.amnesia(stage, Target.STORE_LEADER));
        all.put("stuck-subscribers", Scripts::stuckSubscribers);
        all.put("huge-transaction", Scripts::hugeTransaction);
        return all;
    }

    private static void addBlows(During during, Map<String, Fault> all) {
        String suffix = during == During.NOTHING ? "" : "@" + nameOf(during);
        for (Blow blow : Blow.values()) {
            for (Target target : Target.values()) {
                if (target.hasFiles() || !(blow.damagesFiles() || during == During.CHECKPOINT)) {
                    all.put(nameOf(blow) + ":" + nameOf(target) + suffix, new NodeFault(blow, target, during));
                }
            }
        }
    }
}
