# The first pass of fixes
