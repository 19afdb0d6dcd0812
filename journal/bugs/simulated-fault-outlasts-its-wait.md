# A simulated fault lasted longer than the wait for its end

**Found by** a developer's run of CI's fixed seeds: seed 813 on eead9369.

**Symptom.** The seed aborts in `Simulation::run_fault_phase`, because a fault is still active 60 s after the phase has ended.

**Cause.** The harness, not the system. The seed cuts a coordinator from etcd for 56.7 s, 2.4 s before the end of the phase, and schedules the
cancellation of its drains 6 s after that. Such a fault can last 66 s, but the wait had the simulator's default timeout of 60 s.

**Fix.** The wait's timeout is `FaultInjector::kMaxFaultDuration`. It covers only the injector's own timers, on which the cluster has no influence.
The faults, and the timeouts for the cluster's recovery, are unchanged.

**Cost.** None outside the tests.

**Test.** A `static_assert` in `membership_faults.cc` compares the longest fault with that timeout. There is no runtime test, since only a
random draw produces so long a fault. With the fix applied to eead9369, seed 813 passes every check.
