package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.operator.Surge;
import io.freshet.dataflow.state.Tape;
import java.util.List;

/**
 * One key range of a running group, used by one thread at a time. A step, like a first fill, goes:
 *
 * <pre>{@code
 * do {
 *     range.feed(input, rows);                          // any number of times
 *     List<byte[]> sent = range.beginPass(moreToFeed);  // stage 0
 *     while (!sent.isEmpty()) {                         // stages 1 to R - 1
 *         sent = range.nextStage(exchangeWithPeers(sent));
 *     }
 * } while (!range.stepComplete());
 * while (range.hasOutput()) {
 *     publish(range.takeOutput(maxBytes));
 * }
 * }</pre>
 *
 * The messages carry each range's {@code moreInput}, so ranges that exchange rows all see a step complete after the
 * same pass. With one stage they exchange nothing, and each completes on its own.
 */
public interface RangeDataflow {
    /**
     * Processes changes to this range's slice of a table, between passes. Any slicing by primary key will do. An update
     * is cheapest as its old row directly followed by its new row.
     *
     * @param input a place in {@link Dataflow#inputs}
     */
    void feed(int input, RowBatch changes);

    /**
     * Sets what {@code now()} stands for, between passes. Every range must be given the same time in a step. It does
     * nothing if no view uses the time.
     */
    void setTime(long microsSince1970);

    /**
     * Runs stage 0.
     *
     * @param moreInput whether this range will be fed again in this step
     * @return a message of a few megabytes at most for each range, itself included; none if this was the last stage
     */
    List<byte[]> beginPass(boolean moreInput);

    /**
     * The same for a pass that flushes nothing, and so needs no lockstep: each later stage may be given any of the messages that
     * have been made for it. The rest must reach it, in the order in which each range made them, by the pass that completes the step.
     */
    List<byte[]> beginFreePass();

    /**
     * Runs the next stage.
     *
     * @param received the messages that the ranges made for this one in the stage before, in any order; they may be
     *     joined end to end
     * @return as {@link #beginPass}
     */
    List<byte[]> nextStage(List<byte[]> received);

    /** Whether the last pass completed the step. If not, run another, even with nothing to feed. */
    boolean stepComplete();

    /** Whether {@link #takeOutput} has more. It may turn out to be changes that cancel out. */
    boolean hasOutput();

    /** Whether the output that it has is surely no bigger than this. */
    boolean isOutputWithin(long bytes);

    /**
     * Removes about {@code maxBytes} of consolidated output, between passes. Unchanged views are left out. Before the step is complete
     * it may have rows that no moment has, which later passes take back. Once any is taken, all must be before the next pass.
     */
    List<ViewDelta> takeOutput(int maxBytes);

    /** The memory that state and pending output take. */
    long stateBytes();

    /** The same without copies of what is on disk, which fill whatever room there is. */
    long neededBytes();

    long diskBytes();

    /** Stands for a step with no input, in which state can still make way for that of other ranges. */
    void rest();

    /** Does a few milliseconds of moving state to files, between passes, or returns false if there is none to do. */
    boolean tidy();

    /** Whether {@link #tidy} may have anything to do. */
    boolean isUntidy();

    Usage usage();

    /** Between two stages, stops the operators that work only for these views and others that it has given up on, and soon frees their state. */
    void evict(List<Long> views);

    /**
     * The seconds, in order and within so long of this time, in which one comparison with the time changes for at least so many of this range's rows.
     * It changes nothing, and is called between steps. It looks at about a million rows for each comparison, and misses what lies behind those.
     */
    List<Surge> surges(long nowMicros, long horizonMicros, long leastRows);

    /** Any thread may call this at any time. It holds for the step that is under way too. */
    void setPatience(Patience patience);

    /** The views that it has given up on, when told to or because of {@link Limits#joinRows}. Other ranges may still give some of their rows. */
    List<Long> evicted();

    /** Saves its state, once a step's output has been taken. Any thread may, while its own waits. */
    void save(Tape.Sink sink);

    /** Takes the place of a first fill: loads what the same range of the same dataflow saved, in the same build. */
    void load(Tape.Source source);

    /** Frees its files, after which it can't be used. Any thread may, at any time. */
    void close();
}
