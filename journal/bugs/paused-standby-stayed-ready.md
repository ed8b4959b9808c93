# A paused standby stayed ready

Found by a model that wrote none of the code. In a pause the leader does not look at the store, so the backlog stayed zero. A paused standby is now not ready once its horizon is two minutes old. The test is in `StandbyFindingsTest`.
