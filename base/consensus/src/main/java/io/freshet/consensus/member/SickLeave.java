package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftMessage;
import io.freshet.runtime.Env;
import io.freshet.runtime.health.Diagnosis;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.health.HealthMeter;
import io.freshet.runtime.health.Probation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a leader hand over when it is sick beside the followers, or about to end. A healthy group spends no message on this. */
final class SickLeave {
    private static final Logger LOG = LoggerFactory.getLogger(SickLeave.class);
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double NOTICEABLE_LOSS_PERCENT = 0.5;
    /** By then a former leader's figures are those of a follower. */
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private record Answer(PeerMessage.Condition condition, long nanos) {}

    private final Env env;
    private final Peers peers;
    private final HealthMeter meter;
    private final Diagnosis diagnosis = new Diagnosis();
    private final Probation probation = new Probation();
    private final Map<String, Answer> answers = new TreeMap<>();
    private long standsFromNanos;

    SickLeave(Env env, Peers peers, HealthMeter meter) {
        this.env = env;
        this.peers = peers;
        this.meter = meter;
        this.standsFromNanos = env.nanoTime();
    }

    /** The other follower gets the answer too, which shows whether packets are lost where the leader has no part. */
    void answerCheckup(boolean isReady) {
        PeerMessage condition = new PeerMessage.Condition(
                meter.health(),
                isReady && !probation.isOn(env.nanoTime()) && !env.current().isEnding());
        peers.names().forEach(member -> peers.send(member, condition));
    }

    void onCondition(String member, PeerMessage.Condition condition) {
        answers.put(member, new Answer(condition, env.nanoTime()));
    }

    /** A sick leader may lose its followers before it has handed over, and must then give them the first try at the election. */
    boolean allows(RaftMessage message) {
        return !(message instanceof RaftMessage.Canvass canvass && canvass.trial())
                || (env.nanoTime() - standsFromNanos >= 0 && !env.current().isEnding());
    }

    /** Called at each beat of a leader. */
    void review(Handover handover) {
        Health own = meter.health();
        long now = env.nanoTime();
        // A few losses in a row can silence it long before their share is known.
        if (own.lossPercent() >= NOTICEABLE_LOSS_PERCENT) {
            standsFromNanos = now + FRESH_NANOS;
        }
        boolean isEnding = env.current().isEnding();
        if (!(own.isSuspect() || isEnding) || handover.isUnderWay()) {
            diagnosis.clear();
            return;
        }
        peers.names().forEach(member -> peers.send(member, new PeerMessage.Checkup()));
        answers.values().removeIf(answer -> now - answer.nanos > FRESH_NANOS);
        List<Health> others = answers.values().stream()
                .map(answer -> answer.condition.health())
                .toList();
        if (others.stream().anyMatch(own::isSickBeside)) {
            standsFromNanos = now + FRESH_NANOS;
        }
        List<String> heirs = answers.entrySet().stream()
                .filter(answer -> mayRelieve(answer.getValue().condition, own))
                .map(Map.Entry::getKey)
                .toList();
        if (isEnding && !heirs.isEmpty()) {
            LOG.info("Handing the lead over, before this node ends");
            handover.begin(heirs);
            return;
        }
        diagnosis.review(own, others, now).filter(_ -> !heirs.isEmpty()).ifPresent(symptom -> {
            LOG.warn(
                    "This node is handing the lead over, because {}, unlike its peers. Check its machine.",
                    symptom.describe(own));
            handover.begin(heirs);
            beginProbation();
        });
    }

    private static boolean mayRelieve(PeerMessage.Condition follower, Health own) {
        return follower.mayLead() && !follower.health().isSickBeside(own);
    }

    /**
     * If only leading made this member seem sick, the next leader will seem so too, and the lead must not go round and round. If it
     * stays sick, its figures keep the lead away for just as long as they should.
     */
    private void beginProbation() {
        probation.begin(env.nanoTime());
        env.schedule(SETTLING, () -> {
            if (meter.health().isSuspect()) {
                probation.lift();
            }
        });
    }
}
