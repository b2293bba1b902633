package io.freshet.consensus.member;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which members' disks are nearly full. A member stops when its disk is full, and a group can spare only a minority. */
final class DiskRoom {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Env env;
    private final Roster roster;
    private final long reserveBytes;
    private final Set<String> nearlyFull = new HashSet<>();

    DiskRoom(Env env, Roster roster, long reserveBytes) {
        this.env = env;
        this.roster = roster;
        this.reserveBytes = reserveBytes;
        env.every(PERIOD, this::measure);
    }

    boolean hasRoomHere() {
        return !nearlyFull.contains(env.self().name());
    }

    boolean hasRoomOnMajority() {
        return roster.isMajority(roster.voters().size() - (long) nearlyFull.size());
    }

    /** Notes what a member last said of its disk, and returns whether that is news. */
    boolean heard(String member, boolean hasRoom) {
        return hasRoom ? nearlyFull.remove(member) : nearlyFull.add(member);
    }

    private void measure() {
        boolean hasRoom = env.disk().freeBytes() >= reserveBytes;
        if (heard(env.self().name(), hasRoom) && !hasRoom) {
            LOG.warn(
                    "The disk has under {} MB free. Free some space: this node stops if it fills.", reserveBytes >> 20);
        }
    }
}
