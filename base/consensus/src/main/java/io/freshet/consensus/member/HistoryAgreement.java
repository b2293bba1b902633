package io.freshet.consensus.member;

import io.freshet.consensus.member.PeerMessage.Hello;
import io.freshet.consensus.storage.Origin;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The rule by which members agree on their group's history, before they read their folders. Only members of one history
 * hear each other, so a folder of another cluster, or from before a restore, neither votes nor has its log continued.
 */
final class HistoryAgreement {
    /** What a member must do about its folder. */
    sealed interface Verdict {
        /** Not enough is known yet, or nothing is amiss. */
        record Stay() implements Verdict {}

        /** The folder's contents, if any, belong to this history. */
        record Join(List<Long> history) implements Verdict {}

        /** This is the group's history, and the folder's contents are no part of it. */
        record Outvoted(List<Long> history) implements Verdict {}
    }

    private final Supplier<List<String>> peers;
    private final boolean recomputable;
    private final Map<String, Hello> heard = new TreeMap<>();
    private final Set<String> excused = new HashSet<>();

    /** A group that is {@code recomputable} may be restored, and loses nothing by taking old folders for restored ones. */
    HistoryAgreement(Supplier<List<String>> peers, boolean recomputable) {
        this.peers = peers;
        this.recomputable = recomputable;
    }

    void heard(String member, Hello hello) {
        heard.put(member, hello);
    }

    void excuse(String member) {
        excused.add(member);
    }

    /** Whether the member holds this folder's history. */
    boolean isKin(String member, Origin own) {
        Hello hello = heard.get(member);
        return hello != null && !own.isBlank() && hello.origin().history().equals(own.history());
    }

    /** Whether it does, and says that the group has {@linkplain Roster grown}. */
    boolean isGrownKin(String member, Origin own) {
        Hello hello = heard.get(member);
        return hello != null && hello.grown() != null && isKin(member, own);
    }

    /** The greetings of the members that hold this folder's history. */
    List<Hello> kin(Origin own) {
        return peers.get().stream()
                .filter(peer -> isKin(peer, own))
                .map(heard::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Whether the folder has a history that the others can't outvote. */
    boolean isSettled(Origin own) {
        List<String> all = peers.get();
        List<String> others = all.stream().filter(peer -> !isKin(peer, own)).toList();
        return !own.isBlank()
                && (excused.containsAll(others) || (others.size() < all.size() && !isMajority(others.size())));
    }

    /** Whether all members are known to have nothing, so that a verdict would found the group. */
    boolean areAllEmpty(Hello own) {
        return peers.get().stream().allMatch(peer -> heard.containsKey(peer) || excused.contains(peer))
                && Stream.concat(Stream.of(own), heard.values().stream())
                        .allMatch(hello -> hello.empty() && hello.origin().isBlank());
    }

    /** The members that the agreement waits for. */
    List<String> awaited() {
        List<String> silent = peers.get().stream()
                .filter(peer -> !heard.containsKey(peer) && !excused.contains(peer))
                .toList();
        return silent.isEmpty() ? peers.get() : silent;
    }

    /** Whether the member is known to hold another history than this folder. */
    boolean isStranger(String member, Origin own) {
        Hello hello = heard.get(member);
        return hello != null && !hello.origin().isBlank() && !isKin(member, own);
    }

    Verdict judge(Hello own) {
        Origin origin = own.origin();
        List<List<Long>> histories = heard.values().stream()
                .map(hello -> hello.origin().history())
                .filter(history -> !history.isEmpty())
                .toList();
        for (List<Long> history : histories) {
            if (origin.isBlank() && history.contains(origin.ticket())) {
                return new Verdict.Join(history);
            }
        }
        for (List<Long> history : histories) {
            if (!history.equals(origin.history()) && isMajority(Collections.frequency(histories, history))) {
                return deferTo(history, own);
            }
        }
        if (!peers.get().stream().allMatch(peer -> heard.containsKey(peer) || excused.contains(peer))) {
            return new Verdict.Stay();
        }
        List<Hello> blank = Stream.concat(Stream.of(own), heard.values().stream())
                .filter(hello -> hello.origin().isBlank())
                .toList();
        long blankWithData = blank.stream().filter(hello -> !hello.empty()).count();
        if (origin.isBlank() && (histories.isEmpty() || (recomputable && isMajority(blankWithData)))) {
            return new Verdict.Join(blank.stream()
                    .map(hello -> hello.origin().ticket())
                    .sorted()
                    .toList());
        }
        if (Set.copyOf(histories).size() != 1 || histories.contains(origin.history())) {
            return new Verdict.Stay();
        }
        List<Long> theirs = histories.getFirst();
        // A stranger's folder can't have been at work here, so one that has is later than any that an earlier release
        // left.
        boolean isAtWork = heard.values().stream().anyMatch(hello -> !hello.restarted());
        if (origin.isBlank() && isAtWork) {
            return deferTo(theirs, own);
        }
        return origin.isBlank() && blankWithData == 0 ? new Verdict.Join(theirs) : new Verdict.Stay();
    }

    private static Verdict deferTo(List<Long> theirs, Hello own) {
        return own.empty() || theirs.contains(own.origin().ticket())
                ? new Verdict.Join(theirs)
                : new Verdict.Outvoted(theirs);
    }

    private boolean isMajority(long members) {
        return 2 * members > peers.get().size() + 1;
    }
}
