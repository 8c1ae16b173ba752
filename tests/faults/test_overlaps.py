def test_faults_on_several_machines_at_once_give_no_wrong_answer(survive):
    survive(104, 14, ["kill", "pause", "wipe"], overlap=True)
