package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One machine of a layout.
 *
 * @param roles the kinds of node that it may run; none means any
 */
public record Host(String name, String zone, List<Role> roles) {
    private static final Pattern RANGE = Pattern.compile("\\[(\\d{1,6})-(\\d{1,6})]");
    private static final int MAX_MACHINES = 10_000;

    /** Every machine of the pools, in order. */
    public static List<Host> of(List<Blueprint.Pool> pools) {
        Map<String, Host> hosts = new LinkedHashMap<>();
        for (Blueprint.Pool pool : pools) {
            List<String> names = new ArrayList<>();
            Arrays.stream(pool.hosts().split(",")).forEach(pattern -> expand(pattern.strip(), names));
            for (int i = 0; i < names.size(); i++) {
                String zone = pool.zones().isEmpty()
                        ? ""
                        : pool.zones().get(i % pool.zones().size());
                Host host = new Host(names.get(i), zone, pool.roles());
                require(hosts.put(host.name, host) == null, "the machine " + host.name + " is listed twice");
            }
        }
        return List.copyOf(hosts.values());
    }

    /** A pool of only this machine. */
    Blueprint.Pool alone() {
        return new Blueprint.Pool(name, zone.isEmpty() ? List.of() : List.of(zone), roles);
    }

    public boolean takes(Role role) {
        return roles.isEmpty() || roles.contains(role);
    }

    private static void expand(String pattern, List<String> names) {
        Matcher range = RANGE.matcher(pattern);
        if (!range.find()) {
            require(pattern.matches("[\\w.:-]+"), "'" + pattern + "' is not a host, or a range such as db[01-40]");
            require(names.size() < MAX_MACHINES, "a cluster has at most " + MAX_MACHINES + " machines");
            names.add(pattern);
            return;
        }
        int first = Integer.parseInt(range.group(1));
        int last = Integer.parseInt(range.group(2));
        require(first <= last, "the range in '" + pattern + "' runs backward");
        String digits = "%0" + range.group(1).length() + "d";
        for (int number = first; number <= last; number++) {
            expand(
                    pattern.substring(0, range.start())
                            + String.format(Locale.ROOT, digits, number)
                            + pattern.substring(range.end()),
                    names);
        }
    }
}
