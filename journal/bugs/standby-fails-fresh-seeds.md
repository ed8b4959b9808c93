# The standby's simulation fails on fresh seeds

Found by 512 seeds that had not been tried. It is open, and is one reason why the standby's commands are hidden.

- **How it showed.** Some seeds end with "is stuck", such as 473199450810. In others a promotion "was told of another's success", such as 473199450727.
- **Cause.** Not known, nor whether it lies in the product or in the simulation.
- **Test.** Two expected failures in `SimulationTest`.
