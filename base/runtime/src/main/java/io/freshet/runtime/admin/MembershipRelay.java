package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the membership from the controller's voters to every node, down a tree.
 *
 * <p>Each node keeps a link to one informant, drawn from the first eighth of the nodes before it, so that none has many
 * listeners. An informant sends each new membership at once. It answers pings only while it hears from its own
 * informant, so a branch that is cut off finds another. Nothing is kept on disk: a node that starts with an old cluster
 * file needs only one of the nodes in it to be up. Voters also listen to the others of their group, which they must reach anyway.
 */
public final class MembershipRelay {
    private static final Protocol<Ping, News> PROTOCOL = Protocol.of("membership", 1, Ping.class, News.class);
    private static final Duration TICK = Duration.ofMillis(500);
    private static final int SILENT_TICKS = 3;
    private static final int FAN_OUT = 8;

    /** @param membership that of a voter which has joined its group late. The founders' cluster files may all be from before that. */
    record Ping(long version, @Nullable Membership membership) {
        static Ping of(Env env) {
            return new Ping(env.config().membership().version(), null);
        }
    }

    /** The membership, or null if the listener has it. */
    record News(@Nullable Membership membership) {
        void tell(Env env) {
            if (membership != null) {
                env.current().adopt(membership);
            }
        }
    }

    private final Env env;
    private final Map<Link<News>, Long> listenersVersions = new LinkedHashMap<>();
    private final Map<String, Link<Ping>> fellowVoters = new HashMap<>();
    private @Nullable Link<Ping> informant;
    private String failedLast = "";
    private int quietTicks;
    private int failures;

    private MembershipRelay(Env env) {
        this.env = env;
    }

    /** Keeps this node's {@link Env#config} up to date from now on. */
    public static void join(Env env) {
        MembershipRelay vine = new MembershipRelay(env);
        env.network().serve(PROTOCOL, vine::accept);
        env.onMembership(() -> List.copyOf(vine.listenersVersions.keySet()).forEach(vine::tell));
        if (env.self().role().isVoter()) {
            Set<String> group = new LinkedHashSet<>(env.config().groupOf(env.self()));
            env.onMembership(() -> group.addAll(env.config().groupOf(env.self())));
            env.every(TICK, () -> group.forEach(vine::listenTo));
        }
        if (env.self().role() != Role.CONTROLLER) {
            env.every(TICK, vine::tick);
            vine.tick();
        }
    }

    /** Whether a link of this protocol only hears the membership, which a node that was replaced needs to know most of all. */
    public static boolean isOnlyNews(String protocolId) {
        return PROTOCOL.id().equals(protocolId);
    }

    /**
     * For a command: asks a few controllers and gateways once, and calls back when one has answered or all have refused. They may all have
     * moved, so other nodes are asked if these refuse or are late. Those hear of changes later, and their answer ends no wait for the first.
     */
    public static void ask(Env env, Runnable done) {
        List<String> first = Stream.of(Role.CONTROLLER, Role.GATEWAY)
                .flatMap(role -> env.config().names(role).stream().limit(3))
                .toList();
        List<String> others = Stream.of(Role.values())
                .flatMap(role -> env.config().names(role).stream().limit(FAN_OUT))
                .filter(node -> !first.contains(node))
                .toList();
        Timer ifLate = env.schedule(TICK, () -> askEach(env, others, () -> {}, () -> {}));
        Runnable answered = () -> {
            ifLate.cancel();
            done.run();
        };
        askEach(env, first, answered, () -> {
            ifLate.cancel();
            askEach(env, others, done, done);
        });
    }

    private static void askEach(Env env, List<String> nodes, Runnable onAnswer, Runnable onAllRefused) {
        Set<String> open = new HashSet<>(nodes);
        if (open.isEmpty()) {
            onAllRefused.run();
        }
        for (String node : nodes) {
            Link.Listener<News> listener = new Link.Listener<>() {
                @Override
                public void onMessage(News news) {
                    open.clear();
                    news.tell(env);
                    onAnswer.run();
                }

                @Override
                public void onClosed() {
                    if (open.remove(node) && open.isEmpty()) {
                        onAllRefused.run();
                    }
                }
            };
            env.network().connect(node, PROTOCOL, listener).send(Ping.of(env));
        }
    }

    /** Asks one node once, which is known to have a later membership than the tree has brought. */
    public static void fetchFrom(Env env, String node) {
        Link<Ping> link = env.network().connect(node, PROTOCOL, news -> news.tell(env));
        link.send(Ping.of(env));
        env.schedule(TICK.multipliedBy(SILENT_TICKS), link::close);
    }

    private Link.Listener<Ping> accept(Link<News> link) {
        return new Link.Listener<>() {
            @Override
            public void onMessage(Ping ping) {
                new News(ping.membership()).tell(env);
                listenersVersions.merge(link, ping.version(), Math::max);
                tell(link);
            }

            @Override
            public void onClosed() {
                listenersVersions.remove(link);
            }
        };
    }

    private void tell(Link<News> link) {
        Membership membership = env.config().membership();
        if (!link.isWritable()) {
            return;
        }
        if (listenersVersions.getOrDefault(link, 0L) < membership.version()) {
            listenersVersions.put(link, membership.version());
            link.send(new News(membership));
        } else if (failures == 0) {
            link.send(new News(null));
        }
    }

    private void listenTo(String voter) {
        Link<Ping> link = fellowVoters.get(voter);
        if ((link == null || !link.isOpen()) && !voter.equals(env.self().name())) {
            link = env.network().connect(voter, PROTOCOL, news -> news.tell(env));
            Membership known = env.config().membership();
            boolean isLate = env.config()
                    .find(voter)
                    .filter(fellow -> fellow.joined() < env.self().joined())
                    .isPresent();
            link.send(new Ping(known.version(), isLate ? known : null));
            fellowVoters.put(voter, link);
        }
    }

    private void tick() {
        // A new link may take a while on a machine where many nodes are starting, so patience grows.
        if (informant != null && (!informant.isOpen() || ++quietTicks > SILENT_TICKS + Math.min(failures, 10))) {
            informant.close();
            failedLast = informant.peer();
            informant = null;
            failures++;
        }
        if (informant == null) {
            List<String> candidates = candidates().stream()
                    .filter(name -> !name.equals(failedLast))
                    .toList();
            if (candidates.isEmpty()) {
                candidates = env.config().names(Role.CONTROLLER);
            }
            if (candidates.isEmpty()) {
                return;
            }
            quietTicks = 0;
            informant = env.network()
                    .connect(candidates.get(env.random().nextInt(candidates.size())), PROTOCOL, this::heard);
        }
        informant.send(Ping.of(env));
    }

    private void heard(News news) {
        quietTicks = 0;
        failures = 0;
        news.tell(env);
    }

    /** After failures, any earlier node will do, or a controller. Asking only earlier nodes rules out a cycle. */
    private List<String> candidates() {
        List<String> controllers = env.config().names(Role.CONTROLLER);
        List<String> earlier = env.config().nodes().stream()
                .filter(node -> node.role() != Role.CONTROLLER)
                .map(NodeSpec::name)
                .takeWhile(name -> !name.equals(env.self().name()))
                .toList();
        int choices = failures < 2 ? earlier.size() / FAN_OUT : failures % 2 == 0 ? 0 : earlier.size();
        return choices == 0 ? controllers : earlier.subList(0, choices);
    }
}
