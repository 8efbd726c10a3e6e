# A root that trails
