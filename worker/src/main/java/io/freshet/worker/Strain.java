package io.freshet.worker;

/**
 * Notices that steps come faster than a run can take them. That is so if, over several reports, it kept finishing steps,
 * never had to wait for input, and still gained nothing on the schedule. A stall, one huge step and a run that is
 * catching up are all something else, which fewer moments would not help.
 */
final class Strain {
    private static final int REPORTS = 5;

    private int reports;
    private int steps;
    private boolean rested;
    private int pendingBefore;
    private boolean overloaded;

    void stepFinished() {
        steps++;
    }

    void waitedForInput() {
        rested = true;
    }

    /** Called for each report, with the number of steps that the run has yet to finish. */
    boolean isOverloaded(int pending) {
        if (++reports == REPORTS) {
            overloaded = !rested && steps > 1 && pending >= pendingBefore;
            pendingBefore = pending;
            reports = 0;
            steps = 0;
            rested = false;
        }
        return overloaded;
    }
}
