package io.freshet.gateway.activity;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Calls;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One gateway's sessions, and its way to those of the others. */
public final class SessionDirectory {
    /** A session's number is its gateway's times this, plus one of its own. */
    private static final int NUMBERS_OF_A_GATEWAY = 1_000_000;

    private static final int MOST_GATEWAYS = Integer.MAX_VALUE / NUMBERS_OF_A_GATEWAY - 1;

    private final Env env;
    private final Peers peers;
    private final AdvisoryLocks locks;
    private final Liveliness liveliness;
    private final long startMicros;
    private final int firstPid;
    private final AtomicInteger lastPid;
    private final SecureRandom secrets = new SecureRandom();
    private final Map<Integer, Entry> sessions = new ConcurrentHashMap<>();

    /** Stops a session's statement, or with {@code terminate} the session. It is called on any thread, and runs {@code then} once the session has heard. */
    @FunctionalInterface
    public interface Control {
        void signal(boolean terminate, Runnable then);
    }

    private record Entry(Activity activity, int secret, Control control) {}

    /** The sessions and locks of all the gateways but the {@code silent} ones. */
    public record Census(List<Activity.Report> sessions, List<AdvisoryLocks.Claim> locks, List<String> silent) {}

    public SessionDirectory(Env env) {
        this.env = env;
        this.peers = new Peers(env);
        this.locks = new AdvisoryLocks(env, peers);
        this.liveliness = new Liveliness(env.nanoTime());
        this.startMicros = env.wallMicros();
        this.firstPid = firstPidOf(env.self().name());
        // So that a number which an operator noted before a restart is unlikely to come up again soon.
        this.lastPid = new AtomicInteger(Math.floorMod(startMicros, NUMBERS_OF_A_GATEWAY));
        env.execute(() -> Calls.serve(
                env.network(), Peers.PROTOCOL, (request, caller) -> answer(request, caller.peer(), caller)));
    }

    private static int firstPidOf(String gateway) {
        int number = gateway.matches("gateway-\\d{1,3}")
                ? Integer.parseInt(gateway.substring("gateway-".length()))
                : gateway.hashCode();
        return Math.floorMod(number, MOST_GATEWAYS) * NUMBERS_OF_A_GATEWAY;
    }

    private static boolean mayHave(String gateway, int pid) {
        return pid / NUMBERS_OF_A_GATEWAY * NUMBERS_OF_A_GATEWAY == firstPidOf(gateway);
    }

    public AdvisoryLocks locks() {
        return locks;
    }

    public Liveliness liveliness() {
        return liveliness;
    }

    public long startMicros() {
        return startMicros;
    }

    public int newPid() {
        int pid;
        do {
            pid = firstPid + lastPid.updateAndGet(last -> last % (NUMBERS_OF_A_GATEWAY - 1) + 1);
        } while (sessions.containsKey(pid));
        return pid;
    }

    /** Gives the secret with which the session's client may cancel its statements. */
    public int add(Activity activity, Control control) {
        int secret = secrets.nextInt();
        sessions.put(activity.pid(), new Entry(activity, secret, control));
        return secret;
    }

    public void remove(Activity activity) {
        sessions.remove(activity.pid());
        locks.releaseAll(activity, true);
        locks.releaseAll(activity, false);
    }

    /** Serves a client's request to cancel. Behind a load balancer it may come to any gateway. */
    public void cancel(int pid, int secret, Runnable then) {
        Peers.Request request = new Peers.CancelByKey(pid, secret);
        if (sessions.containsKey(pid)) {
            answer(request, env.self().name(), _ -> then.run());
            return;
        }
        env.execute(() -> Futures.onDone(
                Futures.all(peers.others().stream()
                        .filter(gateway -> mayHave(gateway, pid))
                        .map(gateway -> peers.ask(gateway, request))
                        .toList()),
                then));
    }

    public CompletableFuture<Census> census() {
        return Futures.done()
                .thenComposeAsync(_ -> peers.askOthers(new Peers.ListSessions()), env)
                .thenApplyAsync(
                        replies -> {
                            List<Peers.Sessions> parts = Stream.concat(
                                            Stream.of(own()),
                                            replies.values().stream()
                                                    .flatMap(Optional::stream)
                                                    .map(Peers.Sessions.class::cast))
                                    .toList();
                            return new Census(
                                    parts.stream()
                                            .flatMap(part -> part.sessions().stream())
                                            .toList(),
                                    parts.stream()
                                            .flatMap(part -> part.locks().stream())
                                            .toList(),
                                    replies.entrySet().stream()
                                            .filter(each -> each.getValue().isEmpty())
                                            .map(Map.Entry::getKey)
                                            .toList());
                        },
                        env);
    }

    /** The session with this number. It fails with 57P03 if that may be on a gateway that didn't answer. */
    public static Optional<Activity.Report> find(Census census, int pid) {
        census.silent.stream().filter(gateway -> mayHave(gateway, pid)).forEach(gateway -> {
            throw Peers.unreachable(gateway, "neither can session " + pid);
        });
        List<Activity.Report> found =
                census.sessions.stream().filter(session -> session.pid() == pid).toList();
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "two gateways have a session " + pid + ": give them names such as gateway-1");
        }
        return found.stream().findAny();
    }

    /** Cancels a session's statement, or ends the session, and tells whether it was still there. */
    public CompletableFuture<Boolean> signal(Activity.Report session, boolean terminate) {
        Peers.Request request = new Peers.Signal(session.pid(), session.startMicros(), terminate);
        CompletableFuture<Optional<Peers.Reply>> reply = new CompletableFuture<>();
        if (session.gateway().equals(env.self().name())) {
            answer(request, session.gateway(), own -> reply.complete(Optional.of(own)));
        } else {
            env.execute(() -> {
                var _ = peers.ask(session.gateway(), request).thenAccept(reply::complete);
            });
        }
        return reply.thenApply(answer -> ((Peers.Signalled) answer.orElseThrow(
                        () -> Peers.unreachable(session.gateway(), "session " + session.pid() + " may not have heard")))
                .found());
    }

    private Peers.Sessions own() {
        return new Peers.Sessions(
                sessions.values().stream()
                        .map(entry -> entry.activity.report(env.self().name()))
                        .toList(),
                locks.all());
    }

    private void answer(Peers.Request request, String caller, Consumer<Peers.Reply> reply) {
        switch (request) {
            case Peers.ListSessions _ -> reply.accept(own());
            case Peers.AskAboutLock(AdvisoryLocks.Claim claim) ->
                // A message overtakes queued tasks, among which may be a release that its client has been told of.
                env.execute(() -> reply.accept(new Peers.LockStanding(locks.standingFor(caller, claim))));
            case Peers.Signal signal ->
                deliver(
                        signal.pid(),
                        entry -> entry.activity.startMicros() == signal.startMicros(),
                        signal.terminate(),
                        reply);
            case Peers.CancelByKey(int pid, int secret) -> deliver(pid, entry -> entry.secret == secret, false, reply);
        }
    }

    private void deliver(int pid, Predicate<Entry> isMeant, boolean terminate, Consumer<Peers.Reply> reply) {
        Entry entry = sessions.get(pid);
        if (entry == null || !isMeant.test(entry)) {
            reply.accept(new Peers.Signalled(false));
        } else {
            entry.control.signal(terminate, () -> env.execute(() -> reply.accept(new Peers.Signalled(true))));
        }
    }
}
