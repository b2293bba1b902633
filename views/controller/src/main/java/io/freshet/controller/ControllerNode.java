package io.freshet.controller;

import io.freshet.catalog.SourceDef;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.Restore;
import io.freshet.consensus.StateMachine;
import io.freshet.controller.healing.Offers;
import io.freshet.controller.moments.ExpiryClock;
import io.freshet.controller.moments.VoterClocks;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.Schedule;
import io.freshet.controller.protocol.Watch;
import io.freshet.controller.protocol.Work;
import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.disk.Conversion;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One voter of the controller. It keeps the replicated state, and runs a {@link Leadership} while it leads. */
public final class ControllerNode implements Node {
    private static final Duration REHEARSAL_PERIOD = Duration.ofSeconds(1);

    private final Env env;
    private final ControllerState state;
    private final FollowedProbes followed;
    private final VoterClocks clocks;
    private final Offers offers;
    private final ReplicatedGroup<Effect> group;
    private final Set<Long> rehearsed = new HashSet<>();
    private @Nullable Leadership leadership;

    private ControllerNode(Env env, FollowedProbes followed) {
        this.followed = followed;
        this.env = env;
        this.state = new ControllerState(env.config().foundingSources(), env.current()::adopt);
        this.clocks = new VoterClocks(env);

        this.offers = new Offers(env);
        this.group = ReplicatedGroup.start(env, new Machine());
        LeadershipRehearsal.start(env, state);
        group.serveCalls(ControllerCalls.PROTOCOL, (request, reply) -> leader().answer(request, reply));
        group.serveWriters(CatalogWrites.PROTOCOL, link -> leader().acceptWriter(link));
        group.serve(Watch.PROTOCOL, link -> leader().watchers().accept(link));
        group.serve(Schedule.PROTOCOL, link -> leader().schedules().accept(link));
        group.serve(Work.PROTOCOL, link -> leader().dispatcher().accept(link));
        env.every(REHEARSAL_PERIOD, this::rehearse);
    }

    /** Connects to the primaries of the sources that are not built in. */
    public interface FollowedProbes {
        SourceProbe connect(Env env, SourceDef source);

        /** Every voter calls this once for each source, so that its first connection as the leader is quick. */
        default void rehearse(Env env, SourceDef source) {}
    }

    /** A voter of a cluster whose sources are all built in. */
    public static Node start(Env env) {
        return start(env, (_, source) -> {
            throw new IllegalStateException("this controller can't follow " + source.name());
        });
    }

    public static Node start(Env env, FollowedProbes followed) {
        return new ControllerNode(env, followed);
    }

    @Override
    public NodeStatus status() {
        NodeStatus status = group.status(state.moments().lastSeq());
        String news = leadership == null ? "" : leadership.describe();
        return news.isEmpty()
                ? status
                : new NodeStatus(status.ready(), status.leader(), status.position(), status.detail() + "; " + news);
    }

    private void rehearse() {
        for (SourceDef source : state.catalog().followed()) {
            if (rehearsed.add(source.id())) {
                followed.rehearse(env, source);
            }
        }
    }

    private Leadership leader() {
        return Check.notNull(leadership, "the leadership");
    }

    private long tickMicros() {
        return clocks.leadersTickMicros(state.moments());
    }

    private final class Machine implements StateMachine<Effect> {
        /** Unknown until the log is first read, since a conversion is decided only just before. */
        private @Nullable UnaryOperator<byte[]> reading;

        @Override
        public Effect apply(byte[] command) {
            Command decoded = Command.CODEC.decode(command);
            Effect effect = state.apply(decoded);
            if (leadership != null) {
                leadership.applied(effect);
            } else if (effect instanceof Effect.MomentAdded(Moment moment)) {
                clocks.ticks().passed(moment.tickMicros());
            } else if (decoded instanceof Command.MarkExpiryClock(ExpiryClock.Mark mark)) {
                clocks.expiry().passed(mark);
            }
            return effect;
        }

        @Override
        public byte[] reread(byte[] command) {
            if (reading == null) {
                reading = Conversion.confirmed(env.disk())
                        .<UnaryOperator<byte[]>>map(format -> logged -> EarlierCommands.asReadIn(format, logged))
                        .orElse(UnaryOperator.identity());
            }
            return reading.apply(command);
        }

        @Override
        public Checkpoint checkpoint() {
            return state.checkpoint();
        }

        @Override
        public Restore restore() {
            return state.restore();
        }

        @Override
        public void onLeadershipGained(long term) {
            // So that a moment with a later tick than any logged one was taken by this leader.
            clocks.ticks().passed(state.moments().latestTickMicros());
            leadership = new Leadership(env, group, state, clocks, ControllerNode.this::tickMicros, offers, followed);
        }

        @Override
        public void onLeadershipLost() {
            leader().close();
            leadership = null;
        }
    }
}
