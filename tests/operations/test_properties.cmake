# CTest reads this after it has discovered the tests. This one starts 10,000 processes from 16 threads.
set_tests_properties(OperationsAudit.LookupAndIpfixAreRightAfterTwoCrashes PROPERTIES PROCESSORS 8 COST 200)
