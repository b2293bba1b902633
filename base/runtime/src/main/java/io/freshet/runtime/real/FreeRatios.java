package io.freshet.runtime.real;

import com.sun.management.HotSpotDiagnosticMXBean;

/** The two options by which G1 sizes the heap at the end of a marking. That is the only way to enlarge it ahead of need. */
final class FreeRatios {
    private static final String LEAST = "MinHeapFreeRatio";
    private static final String MOST = "MaxHeapFreeRatio";

    /** Memory that is given back has to be touched again, so a heap that needs room shrinks only if it has this much more. */
    private static final int TOLERATED_PERCENT = 10;

    private static final int HIGHEST_PERCENT = 80;

    private final HotSpotDiagnosticMXBean jvm;
    private final int usualLeast;
    private final int usualMost;

    FreeRatios(HotSpotDiagnosticMXBean jvm) {
        this.jvm = jvm;
        this.usualLeast = Integer.parseInt(jvm.getVMOption(LEAST).getValue());
        this.usualMost = Integer.parseInt(jvm.getVMOption(MOST).getValue());
    }

    /** Marks the old generation, and leaves at least so much of the heap free. One thread may do so at a time. */
    void mark(int freePercent) {
        int least = Math.min(freePercent, HIGHEST_PERCENT);
        if (least <= usualLeast) {
            System.gc();
            return;
        }
        // The JVM refuses a minimum above the maximum, even for a moment.
        set(MOST, Math.max(usualMost, least + TOLERATED_PERCENT));
        set(LEAST, least);
        System.gc();
        set(LEAST, usualLeast);
        set(MOST, usualMost);
    }

    private void set(String option, int percent) {
        jvm.setVMOption(option, Integer.toString(percent));
    }
}
